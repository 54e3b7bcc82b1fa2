# A root that was cut off from its cluster blamed sound shards

**Class:** promise. **State:** fixed.

**Found by** a model that tested the nightly export independently.

**How it showed.** The client is given two roots. It reaches both, but a firewall keeps the first from every other node. Exports failed with `shard_unavailable`, and the second root was never tried. With `--allow-partial` they were empty, and named every shard.

**Cause.** A server that reaches nobody fails as unavailable, so that its parent goes to a spare. A root has no parent, and was exempt, although its client has spares. For `--in-cluster`, such a root also offered only itself as a worker, so nobody could contradict it.

**Fix.** In a topology with several roots, one that reaches no other root, and none of about 32 other nodes, fails as unavailable too. That alone mended the exports through a root, and left those in the cluster failing. So a client that is offered one worker now asks its other servers too.
If all other nodes really are down, the error is now `unavailable`, and [comes late](the-only-node-that-runs-names-no-missing-shard.md). [A root that still reaches some node](a-partly-cut-off-root-has-the-last-word.md) is believed, as before.

**Test.** `TestARootThatReachesNoNodeBlamesNoShard` in `internal/dev/treesim`, and `TestARootThatFindsOnlyItselfDoesNotNameTheWorkers` in `internal/transfer/fetch`.
