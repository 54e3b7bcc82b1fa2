# Slow readers used up the memory for archived days

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Beside 250 readers of archived days at 100 kB/s, 4 to 6 of 180 small queries got 429. With nodes of 256 MiB, late writes got 503.

**Cause.** Each stream's batch took three quarters of what was left in the pool, and kept that until its reader had got through it, which can take hours.

**Fix.** Batches share the pool evenly, and never read ahead into its last eighth. A stream without credit gives its batch up if that is above its share while the pool is nearly full.
If other pools leave nothing, a plan's first chunk comes from the overdraft.

An even share alone would not do, since the first reader's is the whole pool, and a stalled one never plans again. Dropping every parked batch would fetch megabytes for each frame.
The first version allowed the overdraft only to a batch of one chunk. A test then had a plan refused that kept old chunks and added one.

**Test.** `TestParkedBatchesLeaveRoomForASmallRead` and `TestABlockIsFetchedWhileStreamsHoldAllCommonMemory` in `internal/base/remote`, and `TestStalledReadersGiveBackWhatTheyHaveReadAhead` in `internal/storage`.

**Cost.** Beside many readers, each fetches less at once. One that gives its batch up fetches the unread part again.
