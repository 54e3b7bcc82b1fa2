# A sample that only an odd replica holds reached a query

**Class:** wrong answer. **State:** open, in the case that is named below.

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

**Limit.** The sample still shows if the third cannot decide and one of the other two is behind or fails as well. Nothing then tells it from a write that is on its way.

**A third fix was built, and taken out.** The leaf opened its streams again until a second replica had the sample, and failed after `shard_wait`. That ended the case.
But a confirmed write looks just the same while one replica is cut off from its peers and another is frozen. Those reads succeed today, from the one replica that has the write, and with the fix they all failed.
The simulation showed that first, and its replicas that lag for ever were wrongly taken for an artefact. `TestReplicasThatMissedWritesGiveOneAnswer` then showed it on real processes.
So the choice is between an outage after two ordinary faults, and a wrong sample after the same two and bad memory. To end both, a replica would have to show the log entry that has brought the sample.

**Test.** `TestASampleThatOnlyAnOddReplicaHoldsIsNeverExported`, `TestAnOddSampleIsLeftOutWhileAReplicaIsDown` and the others in `internal/dev/treesim/third_test.go`, with mutants, and those in `internal/dev/e2e/replicas/odd_test.go`.
`TestAnOddSampleIsLeftOutBesideADeadReplicaAndOneThatIsBehind` has that case, and is expected to fail.
