# Replicas missed an added machine

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A fourth machine was added to three. In a shard without a placer, a returning replica still could not stand in for a failed one, and writes got 503.

**Cause.** A leader fixes its pair if its layout has only three machines. A storage node that no move concerned got the layout only with the map's next reply, up to six hours later. A removal was missed in the same way.

**Fix.** [The first placer gives the layout](../finding-the-map.md) to each node that it finds behind.

**Cost.** A pair that forms in the seconds before its leader's turn is still fixed.

**Test.** `TestNodesThatNeverAskHearOfNewPlacersAndMachines`.
