# A cancelled export went on after its root restarted

**Class:** promise. **State:** fixed.

**Found by** a model that checked the limits which the project's journal and manual admit.

**How it showed.** A stalled export was cancelled. The root restarted, or 1,024 ids that never ran were cancelled. The export then ran to its end, 28,776,303 samples, with exit status 0.

**Cause.** Query servers kept the last 1,024 ids in memory, and took any id, whether it had run or not.

**Fix.** An id is remembered only once some server has ended its query, and then by every node. A root that starts asks the other roots and the first shard's replicas, and holds back requests for the rest of a query until they have answered, for 1.5 s at most. Asking at the first such request would delay a failover, and a file would give query servers a disk. If all of those nodes restart together, the operator must cancel once more.

**Test.** `TestACancellationOutlivesARestartAndOtherIDs` in `internal/httpapi/status`.
