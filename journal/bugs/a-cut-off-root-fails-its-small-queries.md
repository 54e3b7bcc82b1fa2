# A cut-off root fails its small queries

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A root was cut off from two replicas, and still reached the leaves and another root. Sums of all meters took 10 ms. A query for one meter waited for `shard_wait` and got 503, also with `allow_partial` or `allow_unconfirmed`.

**Cause.** The root reads a pruned query's shards itself. When it misses one, `verifyMissing` finds a leaf that reaches more, and returns the error that sends a parent to a spare. A root has no parent, so the client gets it. It is no `shard_unavailable`, so nothing relays the read.

**Fix.** None yet.

**Test.** `TestARootThatIsCutOffFromTwoReplicasAnswersForOneSeries` in `internal/dev/treesim`, expected to fail.
