# After a move to more shards, a restore brought back what was deleted since

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A backup of 720 samples, a move, the deletion of a meter, and a backup of 480. The manual's restore gave 720, with exit status 0.

**Cause.** Only backups with one cluster id were compared, and nothing said that there were two.

**Fix.** Backups of two clusters that have a series in common are read side by side. Samples that both have are the later one's to decide, and a difference stops the restore. Clusters with no series in common are joined as before. Requiring a common sample would ask less often, but would miss a new cluster from which all the old days were deleted. So two clusters that held the same series at different times now need `--lost restore`, if the later backup asked for the earlier time.

**Test.** `TestADeletionAfterAMoveStaysAway` in `internal/dev/e2e/backup`. `TestARestoreNeverGuesses` in `internal/transfer/upload`.
