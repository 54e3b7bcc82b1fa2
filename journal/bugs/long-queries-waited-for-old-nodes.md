# Long queries waited for old nodes during an upgrade

**Class:** promise, in no release. **State:** fixed.

**Found by** a model that had not written the code, whose clients slowed down while it upgraded a cluster of fd531f7c node by node.

**How it showed.** From the first new root until two replicas of every shard were new, each PromQL query over two days or more took 3.1 to 4.5 s in place of 0.02 s. That was with 500 series on two shards, on one machine. Up to five of the eight sound nodes were suspects.

**Cause.** The cache of results first asks for the versions of the query's days. An old node refuses that, which counted as its failure. So each tier tried all others, and waited for the shard.

**Fix.** That refusal ends the question at once, and the query is computed. Pausing the cache after a failure would have left a slow query after each pause, and lost the cache after any election.

**Test.** `TestALongQueryWaitsForNoOldNode` in `internal/dev/e2e/upgrade`.
