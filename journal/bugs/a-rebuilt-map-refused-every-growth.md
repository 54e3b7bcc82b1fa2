# A rebuilt map refused every growth

**Class:** hang. **State:** fixed.

**Found by** a developer (a model), from the account of a [rare failure](failures-that-nobody-has-explained.md) of `TestGrowing`.

**How it showed.** An operator rebuilds the map, and that overrides every shard. `grow` then says "no shard has reached version 5", until some roster changes.

**Cause.** Only a shard's report opened the map. An override records the roster itself, so its shard has nothing to report.

**Fix.** The record of a reseed opens the map too. We first suspected the choice of spares. About 1,000 replays of the seed and 2,500 other schedules passed without either fix.

**Test.** `TestAClusterGrowsAfterItsMapWasRebuilt`.

**Cost.** None.
