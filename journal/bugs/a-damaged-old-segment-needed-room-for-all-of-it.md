# A damaged segment of months was neither mended nor split

**Class:** hang. **State:** fixed.

**Found by** a model that tested the store and the replicas independently.

**How it showed.** A store from commit a9136c6 had a segment of 64 MiB with one flipped bit, and 28 MiB free. Each attempt at a mend filled the disk to under 8 KiB, and failed. Without the bit, the segment was split within that space.

**Cause.** A mend needed room for the whole segment, and no split, purge or expiry touches a damaged one.

**Fix.** It is [mended a front at a time](../what-a-mend-may-cost.md#room), as a split moves it. Patching the chunk in place cannot work, since the peer's bytes differ. Without hard links or holes, or if the root of its tree is lost, a segment still needs room for all that is left of it.

**Test.** `TestADamagedSegmentOfMonthsIsMendedWithinTheFreeSpace` and `TestAMendOfFrontsGoesOnAfterARestartAndInACopy` in `internal/storage/store`.
