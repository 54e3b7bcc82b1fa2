# Both sides of an override answer until they meet

**Class:** wrong answer. **State:** open. [The guarantees assume](../what-no-protocol-can-end.md) that it does not happen.

**Found by** the model that fixed the bugs around it, by reading.

**How it showed.** An operator overrides a shard whose voters are only cut off. Each side answers alone, until the two meet and halt.

**Cause.** Neither side can hear of the other. The override is the word of an operator that the absent nodes are dead.

**Fix.** None is possible while an override may go on without a quorum. Stop the nodes that are given up.

**Test.** `TestVotersHaltWhenTheyHearThatAnOverrideServesTheirShardElsewhere` in `internal/storage/replica` shows the halt. `TestVotersThatAnOverrideTookForDeadStopAnswering` is expected to fail.
