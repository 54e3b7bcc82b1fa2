# Three sound replicas gave way to a damaged file

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** One byte of a day file went bad while the day was still on the disks, and `sluice verify` said so. When the day came of age, all three replicas dropped it, and it could no longer be read.

**Cause.** A backup reads a file back once, perhaps two weeks before the day leaves. The archiver trusted that flag, and read only the index.

**Fix.** The merge that writes a stub reads each chunk to which no stub points yet, and checks its checksum. If one fails, nothing changes, and the status asks for `sluice backup --rewrite`.
Skipping the files that the old stub's list names would have been simpler. But a series can be local beside a stub of that list, so the merge goes by rows.

**Cost.** Each replica downloads its part of each day once: by calculation 4.2 GB for a full shard. A move to a newer backup downloads only the patched series.

**Test.** `TestADayStaysIfAChunkOfItsBackupIsDamaged` in `internal/storage/store`, and `TestADayWhoseBackupHasGoneBadStaysOnTheDisks` in `internal/storage/replica`.
