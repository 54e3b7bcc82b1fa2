# A folder and its copy that started at once took each other's nodes for their own

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A folder and its copy have the same ports. Both were started at once, on one core beside 50 busy loops. In 36 of 64 tries one `up` failed. In 5, both exited with 0 although none of the copy's nodes ran, and a deletion through the copy's `url` emptied the original.

**Cause.** `up` waited only a second for the guard of its ports, and then went on without it. The other's nodes had not yet bound them, so they looked free, and later its answers passed for those of this start's nodes.

**Fix.** A start marks its blocks of ports until its nodes listen, and one that finds the mark moves to other ports, as if they were taken. The mark is the block's first port in UDP. The existing guard could not serve, since it also keeps a block for a stopped cluster, which must then be able to start there.
The other idea was for nodes to name their process in each answer. Both starts would then fail honestly, but replicas of the two folders could meet first.

**Test.** `TestUpLeavesItsPortsToAStartThatIsUnderWayThere` in `internal/dev/e2e`.
