# Slow readers use up the memory for archived days

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Slow readers of archived days can get small queries and late writes of such days refused.

**Cause.** A parked scan keeps its batch, and the pool has no part for small reads.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestParkedBatchesLeaveRoomForASmallRead`.
