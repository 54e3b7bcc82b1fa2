# A probe that timed out counted as missing no shard

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model), in [an earlier fix](tasks-kept-going-through-a-cut-off-root.md).

**How it showed.** With three shards, two roots and no leaves, cut the first root off from all nodes. `export --in-cluster` failed.

**Cause.** The client asks each root which shards it misses. The cut-off one took over 5 s to say, and the client took that error for "none".

**Fix.** A root that does not say ranks below every root that does.

**Test.** `TestARootThatMissesShardsDoesNotNameTheWorkers` in `internal/transfer/fetch`.

**Cost.** A sound root that takes over 5 s also ranks last. Beside a cut-off one that answers in time, the job then misses shards, and says so.
