# A folder and its copy that started at once took each other's nodes for their own

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A folder and its copy have the same ports. Both were started at once, on one core beside 50 busy loops. In 36 of 64 tries one `up` failed. In 5, both exited with 0 although none of the copy's nodes ran, and a deletion through the copy's `url` emptied the original.

**Cause.** `up` waited only a second for the guard of its ports, and then went on without it. The other's nodes had not yet bound them, so they looked free, and later its answers passed for those of this start's nodes.

**Fix.** A start marks its blocks of ports until its nodes listen, and one that finds the mark waits for it, for up to a minute, before it looks which ports are taken. The mark is the block's first port in UDP. The existing guard could not serve, since it also keeps a block for a stopped cluster, which must then be able to start there.
The first version moved to other ports at once. A second tester then had two unrelated clusters, with roots on 19090 and 19091, start together: in 5 of 5 starts a root left a port that nobody had taken.
Another idea was for nodes to name their process in each answer. Both starts would then fail honestly, but replicas of the two folders could meet first.

**Test.** `TestUpWaitsForAStartThatIsUnderWayAtItsPorts` in `internal/dev/e2e`.
