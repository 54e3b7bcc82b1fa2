# No day left a full disk for the archive

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A cluster with an archive made no backup until its disks counted as full. Then one succeeded. Three days of 5 MB could have left for stubs of 40 KB, with 7 MiB free. None did, and all writes got 503.

**Cause.** On a disk that counts as full, every job but a purge or a mend failed at its first pause.

**Fix.** The steps towards a stub may use the margin for writes, as a purge does. Fetching a day back may not.
That margin is at most 8 MiB, and a stub of a million series has 35 MB. So a store with an archive also keeps room for the largest step: a stub, at 48 bytes a row, or the split of a segment of several days.
The latter counts only up to the layout's limit for such a segment, a 24th of the store. Otherwise one segment of months, from an early release, would make a half-empty disk full. The days of a larger one leave once it has been split.

**Test.** `TestADayLeavesAFullDiskForTheArchive` and `TestNoDayComesBackToAFullDisk` in `internal/storage/store`.

**Cost.** With an archive, a disk counts as full earlier by that room.
