# A loss that no disk and no query server remembers goes unnoticed

**Class:** loss. **State:** open while the confirming server is away, and otherwise fixed. [The guarantees assume](../what-no-protocol-can-end.md) that it does not happen.

**Found by** a model that listed what the manual and the journal admit.

**How it showed.** Two disks go back to copies from since their last starts that a peer has seen, or `sluice init` formats them. The third replica lacks the lost writes, or is emptied too. Every query server that confirmed those writes has restarted, or cannot be reached. Exports then say `complete` without them.

**Cause.** The cluster is then in exactly the state that it had before the writes.

**Fix.** A first fix kept on the server's disk only the entries that two replicas had. It missed a third replica that had only just fallen silent, if the server or the leader was killed within 3 s of the write.
A server now [records every write](../recording-every-write.md) before it confirms it, and shows the record to the shard, also if it was silent when that started. [Mids and leaves](a-loss-that-only-a-leaf-knew-of.md) are asked too.

Other servers still answer while the one that knows is away, and a loss passes if that server's disk is lost too. Both take two bad disks in one shard, and [no protocol can end them](../what-no-protocol-can-end.md).

**Test.** `TestALossOnTwoDisksIsNoticedAfterTheServersRestart` and `TestALossStopsTheShardOnceTheServerThatKnowsOfItReturns` in `internal/storage/replica`, with mutants. `TestTwoOldDisksAnswerNothingWhileTheServerThatKnowsIsAway` is expected to fail. So is `TestAReplicaAndItsNotaryOnOldDisksAnswerNothingWithoutAWrite`, where the second old disk is a notary's.
