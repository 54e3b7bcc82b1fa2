# A death just after an addition stops a shard

**Class:** hang. **State:** fixed.

**Found by** [restoring an eased test](../restoring-the-eased-tests.md).

**How it showed.** C is dead. A and B add the spare G, whose calls to B are lost for a while. A dies for good. G waited for A, although B was sound and G had caught up. `sluice override` was the way out.

**Cause.** G recovers only after its addition, and needs both peers for that. Before the addition it could have stood in for A, and after its recovery it could have voted. On sound links the gap is a few round trips. We first took this for a second fault. But an independent tester (a model) showed it on real processes with one: a drain, and the death of either other voter at that moment. It showed in 4 of 5 tries, and in cbf88cf3 too.

**Fix.** [A replica that has been added since its start recovers from one peer](../a-new-voter-recovers-from-one-peer.md). If the partner dies before the addition is known to be committed, G recovers from the leader, and stands in. A new voter of release 94bc2de8 still waits.

**Test.** `TestAShardSurvivesADeathBeforeItsNewVoterHasRecovered` in `internal/storage/replica` kills either peer. The script `new_voter` in `raft` has both deaths, and the old disk that must not pass for a new voter.
