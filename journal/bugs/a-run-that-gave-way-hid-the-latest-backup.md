# A run that gave way hid the latest backup

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Run 2 gave way after run 3 had succeeded. Then `catalog.json` was lost, or an older copy was put back. A restore took run 2, and exited with 0 with 1920 of 2880 samples.

**Cause.** A run writes its manifest before it learns that it must give way. Backups that were found by their manifests were ordered by their ends, and run 2 had ended last.

**Fix.** A manifest records when its run began. `findBackups` leaves out a run during which one with a higher number finished. Ordering by beginnings was rejected: a run reads that time before it takes its number, so the two orders can differ.

**Test.** `TestARunThatGaveWayHidesNoBackup` in `internal/transfer/backup`.

**Cost.** Manifests have the optional field `run_began_ms`. Those of cbf88cf3 lack it, so a run of that release which gave way can still be taken for the latest.
