# A large loss after an old client's backup passed for a deletion

**Class:** loss. **State:** fixed.

**Found by** a model that tested the restore's fixes independently.

**How it showed.** The last release's client backs up 720 samples of a cluster that this release has set up. The disks go back to a copy with 48, and this release's client makes a backup. A restore left out the other 672, with exit status 0.

**Cause.** The check for a backup that lacks most samples was skipped if the later manifest named a lineage. But a rollback keeps the lineage's time, and the earlier manifest had no logs to compare.

**Fix.** The check also runs if the earlier manifest names no lineage. So a deletion of most samples between two such backups needs `--lost skip`, as it did on an upgraded cluster.

**Test.** `TestALossIsNoDeletionBesideABackupThatCannotShowIt` in `internal/transfer/upload`.
