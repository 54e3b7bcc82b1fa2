# A backup silently got no lineage, and its restore took a loss for a deletion

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** An override lost 50 of 200 samples. The next backup ran beside a silent replica and two requests for the status. It named no lineage, and the restore of both backups gave 150 samples with exit status 0.

**Cause.** The export asked once, waited about a second, and dropped any error. The root answered with what it had even if a shard was silent.

**Fix.** The request is retried like any other, with heartbeats while the root waits. If it still fails, or two replicas of some shard are silent, the manifest says `lineage_unknown`, and a restore asks about samples that the backup lacks. Beside silent nodes an export now ends some seconds later.

**Test.** `TestABackupRecordsThatItsLineageIsUnknown` in `internal/transfer/export`. `TestARestoreAsksAboutWhatMayHaveBeenLost` in `internal/transfer/upload`.
