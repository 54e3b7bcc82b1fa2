# A root that is the only node to run names no missing shard

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the fix for a root that is cut off](a-cut-off-root-blamed-sound-shards.md) independently. That fix caused it.

**How it showed.** Of a cluster with two roots, only one root runs, as after a power cut. Exports failed after 154 s, also with `--allow-partial`, and their last error named only the dead root. Before, they ended after 15 s, and named the shards.

**Cause.** That root cannot tell this from being cut off, so it fails as unavailable after `--shard-wait`. The client renews its patience for an answer that breaks, up to eight times.

**Fix.** The root no longer guesses whether it is cut off. It names the shards, and [its client asks another root](a-partly-cut-off-root-has-the-last-word.md).

That uncovered two waits which added up. A root that stood in for its lost children did so for one after another, as its merge came to them, so 400 leaves would have taken 400 times `shard_wait`. Once it waits for itself, it now takes over every child that is gone.
And an input that moved from one dead replica to the next began its wait anew. In a simulation with 4 shards, the error came after 47 to 61 s. With 12 shards it now comes after 15 s, or 25 s if the machines are silent.

**Test.** `TestARootThatAloneRunsNamesTheMissingShards` in `internal/dev/treesim`, with a mutant for each wait.
