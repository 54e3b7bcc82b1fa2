# The manual's override dropped half of the copies after a growth

**Class:** loss. **State:** fixed in the manual.

**Found by** an independent tester (a model), on real processes.

**How it showed.** All disks of a cluster with one shard were copied, and it grew to two. The operator went back to the copies, but left one leaf running. The shards waited, and the manual said to override.
After that, the cluster lacked samples that the copies held.

**Cause.** The leaf hands its later layout to the nodes. The override keeps that split, so the new shard begins empty and the old one gives up that half of its series.

**Fix.** [The procedure](../../docs/recovery.md#go-back-to-copies-of-all-disks) now says not to override in that case, but to stop every node and put the copies in place again. The override itself is unchanged.

**Test.** None, since only the manual has changed.
