# A root that is the only node to run names no missing shard

**Class:** promise. **State:** open.

**Found by** a model that tested [the fix for a root that is cut off](a-cut-off-root-blamed-sound-shards.md) independently. That fix caused it.

**How it showed.** Of a cluster with two roots, only one root runs, as after a power cut. Exports failed after 154 s, also with `--allow-partial`, and their last error named only the dead root. Before, they ended after 15 s, and named the shards.

**Cause.** That root cannot tell this from being cut off, so it fails as unavailable after `--shard-wait`. The client renews its patience for an answer that breaks, up to eight times.

**Fix.** None was built. A refused connection would show that a node is dead and the network sound, but a machine without power is silent too. The earlier fix stays, since its bug was worse: it failed the night, or gave an empty partial export, in a sound cluster.

**Test.** `TestARootThatAloneRunsNamesTheMissingShards` in `internal/dev/treesim`, which is expected to fail.
