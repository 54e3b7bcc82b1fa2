# A later layout undid a return to copies

**Class:** loss. **State:** fixed, but for a line that ran wholly under cb4f9845.

**Found by** an independent tester (a model), on real processes.

**How it showed.** All disks were copied, a machine was added, and a shard was drained to it. The operator went back to the copies by the manual, which emptied other disks only after a growth. The shard confirmed 112 writes, and then the added nodes started. Its three replicas moved their data to `overridden`, and exports exited with 0 without those writes.

**Cause.** The added nodes kept no map, so no fork was seen. Their layout had a higher revision, and so passed for news.

**Fix.** [Layouts record their line](../epochs-of-the-layout.md), and the map refuses one of another line that would unseat a shard which has gone on. The nodes that it seats there wait, and say what to do. The manual has every disk without a copy emptied.
The same rule keeps the child of an abandoned split from cutting its parent, which may have taken new writes of the child's series.

**Test.** `TestDisksOfAnAbandonedLineUnseatNoShardThatHasGoneOn` and `TestAChildOfAnAbandonedLineTakesNothingFromItsParent` in `internal/storage/replica`, `TestAMapMergesALayoutOfAnotherLineUnlessItsShardHasGoneOn` in `internal/storage/clustermap`, and `TestAQueryServerFollowsNoFormerPlacersToOldDisks` in `internal/storage/placer`.
`TestALayoutWithoutAnEpochUnseatsNoShardThatHasGoneOn` shows what is left, and is expected to fail.
