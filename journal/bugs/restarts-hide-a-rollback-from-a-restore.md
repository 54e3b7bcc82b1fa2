# Restarts hide a rollback from a restore

**Class:** loss. **State:** fixed.

**Found by** the model that [taught restores about rollbacks](rolled-back-disks-passed-for-a-deletion.md), as a limit. A model that tested that fix independently reproduced it.

**How it showed.** A backup has 720 samples. The shard's disks go back to a copy with 48. After five small writes and six restarts of the whole shard, a second backup is made. A restore of both leaves out the other 672, with exit status 0. With one restart it stops and asks.

**Cause.** The only sign of a rollback is the leap of the term that follows it. Each restart of a whole shard leaps too, and a replica remembers only its first leap and the last three.

**Fix.** A restore asks wherever the earlier backup's last entry lies in a stretch of the later log whose leaps are forgotten. The manifest already shows such a stretch: two neighbouring entries whose terms differ by a leap. If the stretch ends in that very entry's term, the two logs are one. An export that is resumed uses the same rule.

To ask only if `last_edit` shows no deletion in between was weighed, and not built: a rollback beside any deletion would still pass. To keep all leaps needs state outside the log's, which has a fixed size. The cost: a deletion between two successive backups needs `--lost skip` if a whole shard also restarted four times between them, or three times after an election. Restarts of one replica at a time do not count.

**Test.** `TestARestoreAsksAboutARollbackWhoseLeapIsForgotten` in `internal/transfer/upload`. `TestALossIsNoDeletionBesideABackupThatCannotShowIt` has restarts that need no flag.
