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

**Third fix.** The sample still showed if the third could not decide, and one of the other two was behind or failed as well. Nothing then tells it from a write on its way, and the leaf took that for one.
It now opens its streams again until a second replica has the sample or a vote is possible, and fails after `shard_wait`. So a sample shows only if two replicas have it, or its holder drops it during the query.
The cost: with one replica away, a read of a new sample waits for the other to apply it, where it gave up waiting after half a second.

A first version repeated only the looks, and four schedules of growth failed: a shard that has been split refuses each look, and only the inputs notice that.
`TestAReplicaThatLagsFailsNoRead` required the opposite answer in the very same state, since its replica lagged for ever. It now catches up after up to 8 s. The replicas that lag beside stale ones in other tests now catch up too.

**Test.** `TestASampleThatOnlyAnOddReplicaHoldsIsNeverExported`, `TestAnOddSampleIsLeftOutWhileAReplicaIsDown` and the others in `internal/dev/treesim/third_test.go`, with mutants, and those in `internal/dev/e2e/replicas/odd_test.go`.
`TestAnOddSampleIsLeftOutBesideADeadReplicaAndOneThatIsBehind` has the last case.
