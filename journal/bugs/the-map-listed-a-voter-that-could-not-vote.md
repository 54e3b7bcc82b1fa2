# The map listed a voter that could not vote

**Class:** hang. **State:** fixed.

**Found by** `TestAShardOutlivesAllItsFirstMachines`, which was then eased. An independent reviewer (a model) noticed that.

**How it showed.** `GET /api/v1/map` lists three voters again after a healing. One of the older two is killed at once. The shard waits for it, or for an override.

**Cause.** A learner recovers only once it has been added, and for that it must hear from both peers. The leader told the map as soon as the addition was committed.

**Fix.** The leader reports that roster once the new voter has recovered. A report could always be late, so nothing's safety depends on this.

I first thought of having the query server ask each voter. That costs a call to each shard for every request, and would show every restart as a new learner.

A death in that moment, which no operator has chosen, [stopped the shard too, until a later fix](a-death-just-after-an-addition-stops-a-shard.md).

**Cost.** Writers and readers hear of the new voter a few round trips later.

**Test.** `TestAShardSurvivesADeathOnceTheMapListsItsNewVoter` in `internal/storage/replica`, and the first test as it was.
