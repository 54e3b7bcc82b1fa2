# A replica that had been frozen said ready while far behind, once its fence was lifted

**Class:** promise. **State:** fixed.

**Found by** a model that tested the replicas independently.

**How it showed.** A follower was frozen for 25 s under writes, and thawed behind 20 Mbit/s. From 0.5 s later, `/-/ready` said 200 for 3.5 s, at entry 52 of 390. A probe at the very moment of the thaw hid it.

**Cause.** The [earlier fix](a-thawed-replica-said-ready-while-fenced.md) asked the peers only whether the replica was fenced now. A leader lifts a fence as soon as the replica answers, however far behind it is. And the replica's own 10 s of lag began only at the thaw.

**Fix.** A peer answers from its last committed fence or lift. If that is the caller's lift, the caller is not ready until its log has come that far. A peer that is recovering gives no answer, since its disk may be from before the fence.

**Test.** `TestAReplicaWhoseFenceWasLiftedConfirmsThatItIsReadyOnlyOnceItHasTheLift` in `internal/storage/replica`.
A fence is now lifted only once its replica has caught up, so that test has become `TestAReplicaThatAnswersStaysFencedAndUnreadyUntilItHasCaughtUp`.
