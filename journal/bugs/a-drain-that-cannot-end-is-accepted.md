# A drain that cannot end is accepted

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `sluice grow` has begun with the only three spares. While one restarts, another is drained. The command never returns.

**Cause.** `heal.DrainDespite` counted only voters as needing a successor. The split went on with the drained heir, which so became a voter.

**Fix.** Each drained heir is given a spare first, by the rule that appoints heirs. The voters must do with the rest. A growth had the same mistake the other way round, and is now refused if it would take the spares that a drain awaits.

A second tester found what that left: with six spares and a growth from one shard to three, a drain took the spares of the split that had yet to begin. It now counts those too. Our first try exempted the drain of any silent node, and so failed the tester's script: a query server lists all voters as silent.

**Test.** `TestADrainOfAnHeirNeedsASpare`, `TestADrainLeavesAGrowthTheSparesOfItsLaterSplits` and `TestAGrowthLeavesADrainItsSpare`.

**Cost.** None.
