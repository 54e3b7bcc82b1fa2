# A sample that only an odd replica holds reached a query

**Class:** wrong answer. **State:** fixed.

**Found by** the model that fixed [differing replicas](an-export-took-either-of-two-values.md). Another showed it in the tree's simulation.

**How it showed.** One replica differs in sound files, as after a bug or bad memory: it has a sample at a time that nobody wrote. The export had that sample, though all three replicas ran.

**Cause.** A leaf took every sample that only one of its two replicas had for a write that the other had not applied yet.

**Fix.** It asks the third replica, and leaves the sample out if that lacks it too, and both have applied all that was saved before the query. Series and labels in listings go the same way.
[The decision](../asking-the-third-replica.md) has the other rules that were considered, and the cost.

**What failed on the way.** The third replica was first never made to fetch an edit, since it adds nothing. One that had missed an edit then stayed behind, and could not decide: 11 of 100 random cases showed the sample.
At first a replaced process had a vote too, and its index was believed; `TestAReplacedProcessIsNotBelieved` then lost saved samples.
A guess that a third replica which trails the others would use up the leaf's patience in a long read came true in none of eight settings, so its remedy was taken out again.

**Second fix.** While the third replica was down, silent or far behind, the sample still showed. To the two others, a sample too many on one looks exactly like a saved sample that the other has lost.
The leaf now [reads those two in turn](../asking-the-third-replica.md#without-a-third-replica) until they agree. If they never do, it waits for the third as for a shard, and then fails.

**Third fix.** The sample still showed if the third replica could not decide, and one of the other two was behind or failed as well. Nothing then tells it from a write that is on its way.
The leaf now opens its streams again until a second replica has the sample or a vote is possible, and fails after `shard_wait`. It never leaves the sample out without a vote.

This fix was built, taken out, and put back. A confirmed write looks just the same while one replica is cut off from its peers and another is frozen, and the fix fails those reads.
At first that outage seemed worse than a wrong sample after the same two faults and bad memory. But a shard in that state has no quorum and takes no writes anyway, and Sluice promises a right answer or an error.
To avoid both, a replica would have to show the log entry that brought the sample.

**Cost.** With one replica away, a read of a new sample waits until the other has applied it. On one shard with a dead replica, 60 exports of the newest samples of 1,200 series that were being written had medians of 45, 49 and 36 ms, against 42, 42 and 40 ms before. None failed. Those were alternating runs on one busy machine.
While only one reachable replica has the newest writes, their reads wait for `shard_wait`, and fail.
Bad memory on a leader, before it has replicated a write, or on a query server is still not caught: all replicas then agree.

**Test.** `TestASampleThatOnlyAnOddReplicaHoldsIsNeverExported`, `TestAnOddSampleIsLeftOutWhileAReplicaIsDown` and the others in `internal/dev/treesim/third_test.go`, with mutants, and those in `internal/dev/e2e/replicas/odd_test.go`.
`TestAnOddSampleIsLeftOutBesideADeadReplicaAndOneThatIsBehind` has the last case. `TestAReplicaThatLagsFailsNoRead` and `TestWritesAndDeletionsFailNoReadWhileAReplicaIsDown` show that one dead replica causes no error, and `TestReplicasThatMissedWritesGiveOneAnswer` shows the cost.
