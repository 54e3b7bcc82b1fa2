# A root that is partly cut off has the last word on a shard

**Class:** promise. **State:** open.

**Found by** the model that fixed [the case of a root that reaches nothing](a-cut-off-root-blamed-sound-shards.md), by reasoning.

**How it showed.** A root reaches some nodes, such as those on its own machine, but no quorum of a shard, and no server that has one. It says that the shard is missing, and the client believes it, although its spare root reaches the shard. The error or the gap is explicit, and the other root alone gives the whole answer.

**Cause.** To that root it looks as if the other machines were down, and the client then needs the names of the shards.

**Fix.** None was built. The client could ask each other root first. But a shard that really is missing would then be waited for once for each root, where `--shard-wait` promises one wait. And a gap comes within an answer that has succeeded, so a partial export would have to go back for it.

**Test.** `TestAShardIsNotMissingWhileASpareRootReachesIt` in `internal/transfer/fetch`, which is expected to fail.
