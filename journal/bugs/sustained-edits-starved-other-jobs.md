# Sustained edits kept splits, merges and the dropping of series from running

**Class:** hang. **State:** fixed.

**Found by** a model that tested the store and the replicas independently.

**How it showed.** It was found by reading. In a test with a deletion every 20 s and purges of 30 s, an hour then passed without a split or a last merge. No empty series was dropped either.

**Cause.** Purges always went first, and a sweep for empty series waited until no deletion did.

**Fix.** Three queues [take turns](../what-a-mend-may-cost.md#turns), job by job, and a sweep [waits a minute at most](../deletions-on-a-replica-that-lags.md#rewrites). The price is that a deletion's purges alternate with splits and last merges while any are due.

**Test.** `TestEditsThatOutrunTheirPurgesStarveNoOtherJob` and `TestSeriesAreDroppedWhileDeletionsKeepWaiting` in `internal/storage/store`.
