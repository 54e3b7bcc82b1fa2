# A root that is partly cut off has the last word on a shard

**Class:** promise. **State:** fixed.

**Found by** the model that fixed [the case of a root that reaches nothing](a-cut-off-root-blamed-sound-shards.md), by reasoning.

**How it showed.** A root reaches some nodes, such as those on its own machine, but no quorum of a shard, and no server that has one. It says that the shard is missing, and the client believes it, although its spare root reaches the shard. The error or the gap is explicit, and the other root alone gives the whole answer.

**Cause.** To that root it looks as if the other machines were down, and the client then needs the names of the shards.

**Fix.** Before it believes an error or a gap, the client asks all its other servers which shards they miss, with a partial export of nothing and `shard_wait=0`. It goes on from its cursor on one that has the shard.
So a shard that really is missing is still waited for once. It turns to each server once until samples come, or two roots that miss different shards would pass it back and forth. Servers of the last release answer that question too.

Repeating the export itself with `shard_wait=0` would have needed no question. But the rest of the night would then have waited for no shard.

**Limit.** Prometheus's API and plain HTTP clients got the one root's word, until it learned to [read through another](a-cut-off-root-told-plain-clients-that-shards-were-missing.md).

**Test.** `TestAShardIsNotMissingWhileASpareRootReachesIt` and the two after it in `internal/transfer/fetch`, and `TestAnExportLeavesARootThatIsCutOffFromAShard` in `internal/dev/e2e/nightly`.
