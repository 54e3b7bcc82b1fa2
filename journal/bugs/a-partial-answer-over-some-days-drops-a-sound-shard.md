# A partial answer over some days drops a sound shard

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Two replicas were away for 4 s. With `allow_partial` and `shard_wait=30s`, a sum over four days came after 1.3 s, with 32 of 40 meters. And a root that was cut off from two replicas left their shard out of such queries for as long as that lasted, although it read the shard through another root without `allow_partial`. Both answers named the shard as missing.

**Cause.** A query that may be remembered first asks for the versions of its days. That is a tally, which waits for 1 s at most, and is never relayed. With `allow_partial`, `Cache.open` returns its failure as the query's, and `withoutMissing` drops the shard.

**Fix.** None yet. A longer wait for the tally would end only the first case. The query itself has to find the shard missing.

**Test.** `TestAPartialAnswerOverSomeDaysWaitsForItsShard` and `TestAPartialAnswerOverSomeDaysHasAShardThatIsRelayed` in `internal/httpapi/prom`, expected to fail.
