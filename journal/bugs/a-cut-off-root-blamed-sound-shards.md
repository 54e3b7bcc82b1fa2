# A root that was cut off from its cluster blamed sound shards

**Class:** promise. **State:** fixed.

**Found by** a model that tested the nightly export independently.

**How it showed.** The client is given two roots. It reaches both, but a firewall keeps the first from every other node. Exports failed with `shard_unavailable`, and the second root was never tried. With `--allow-partial` they were empty, and named every shard.

**Cause.** A server that reaches nobody fails as unavailable, so that its parent goes to a spare. A root has no parent, and was exempt, although its client has spares. For `--in-cluster`, such a root also offered only itself as a worker, so nobody could contradict it.

**Fix.** At first a root that reached no other root, and none of about 32 other nodes, failed as unavailable. That left the exports in the cluster failing, so a client that is offered one worker now asks its other servers too.
The root's guess was [wrong when all other nodes were down](the-only-node-that-runs-names-no-missing-shard.md), and [missed a root that still reached some](a-partly-cut-off-root-has-the-last-word.md). It is gone, and the client asks its other roots instead.

**Test.** `TestAShardIsNotMissingWhileASpareRootReachesIt` and `TestARootThatFindsOnlyItselfDoesNotNameTheWorkers` in `internal/transfer/fetch`.
