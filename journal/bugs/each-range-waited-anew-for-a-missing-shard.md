# Each range of a partial export waited anew for the same missing shard

**Class:** promise. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** With a shard down, `--allow-partial --in-cluster` took 64 s, against 19 from the client. The result was right.

**Cause.** Every task got the whole `--shard-wait`.

**Fix.** A shard that some range has given up [gets a wait of 1 s](../a-second-opinion.md). A request has one wait for all shards, so that could give up a second shard which was away for two seconds. Such an attempt is dropped, and made again with the whole wait.

**Test.** `TestAShardIsWaitedForOnlyOnce` and `TestAShortWaitGivesUpNoOtherShard` in `internal/dev/exportsim`.
