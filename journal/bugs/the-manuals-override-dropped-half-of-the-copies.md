# An override dropped half of the copies after a growth

**Class:** loss. **State:** fixed. Commit cb4f9845 has it.

**Found by** an independent tester (a model), on real processes, and again by another after only the manual had been changed.

**How it showed.** All disks of a cluster with one shard were copied, and it grew to two. The operator went back to the copies, but left one leaf running. The shards waited, and their message named an override as a way to keep the split.
The override exited with 0, and 504 of 1,000 samples were gone, although all three copies held them.

**Cause.** The leaf hands its later layout to the nodes. The override judged each shard alone: it began the new shard empty, and had the old one make its cut again, which deletes that half of its series.

**Fix.** An override refuses both shards while the parent has samples of the child's series, and no replica of the child that answers has the store from the cut. A child that an override has begun empty records that in its store, so the parent is refused also if it returns only later.
The refusal names the way back to the copies. A cluster of which only one parent and its child are in that state cannot go back as a whole, so `--keep-split` gives the samples up in so many words.

A third tester also drained the parent's replicas after the growth. The layout then named three empty nodes for it, the check asked only those, and the child was begun empty.
If a parent's replicas show no sample, the check now asks every node that has a disk of it. And if two of the layout's nodes have no seat in a shard, the override looks for its disks elsewhere, so the parent is refused too, and `--keep-split` brings it back.

We did not make the cut again from the parent's store. Heirs copy only the shard that is next to be split, and running query servers refuse a layout with fewer shards.

**Test.** `TestCopiesFromBeforeASplitLoseNothingToNodesThatRememberIt`, which took the loss for the right outcome until now, `TestAParentKeepsItsSamplesBesideAChildThatHasBegunEmpty` and `TestAnOverrideFindsHalfASplitOnDisksThatTheLayoutDoesNotName`, in `internal/storage/replica`.
