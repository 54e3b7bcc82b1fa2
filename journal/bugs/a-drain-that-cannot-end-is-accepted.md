# A drain that cannot end is accepted

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** `sluice grow` has begun with the only three spares. While one restarts, another is drained. The command never returns.

**Cause.** `heal.DrainDespite` counts only voters as needing a successor. The split goes on with the drained heir, which so becomes a voter.

**Fix.** None was tried. It should count heirs too.

**Test.** `TestADrainOfAnHeirNeedsASpare`, expected to fail.
