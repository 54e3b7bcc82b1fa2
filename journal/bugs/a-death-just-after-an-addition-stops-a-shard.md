# A death just after an addition stops a shard

**Class:** hang. **State:** open.

**Found by** [restoring an eased test](../restoring-the-eased-tests.md).

**How it showed.** C is dead. A and B add the spare G, whose calls to B are lost for a while. A dies for good. G waits for A, although B is sound and G has caught up. `sluice override` is the way out.

**Cause.** G recovers only after its addition, and needs both peers for that. Before the addition it could have stood in for A, and after its recovery it could have voted. On sound links the gap is a few round trips. We first took this for a second fault. But an independent tester (a model) showed it on real processes with one: a drain, and the death of either other voter at that moment. It showed in 4 of 5 tries, and in cbf88cf3 too.

**Fix.** None yet. [The map no longer invites it](the-map-listed-a-voter-that-could-not-vote.md). G would have to recover while it is still a guest. But a recovery ends a term, and a guest's calls must have no effect, or any retired node could depose leaders. That is a change to the protocol, and was not tried.

**Test.** `TestAShardSurvivesADeathBeforeItsNewVoterHasRecovered` in `internal/storage/replica` is expected to fail.
