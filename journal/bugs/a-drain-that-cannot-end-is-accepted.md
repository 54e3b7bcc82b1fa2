# A drain that cannot end is accepted

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `sluice grow` has begun with the only three spares. While one restarts, another is drained. The command never returns.

**Cause.** `heal.DrainDespite` counted only voters as needing a successor. The split went on with the drained heir, which so became a voter.

**Fix.** Each drained heir is given a spare first, by the rule that appoints heirs. The voters must do with the rest. A growth had the same mistake the other way round, and is now refused if it would take the spares that a drain awaits.

**Test.** `TestADrainOfAnHeirNeedsASpare` and `TestAGrowthLeavesADrainItsSpare`.

**Cost.** None.
