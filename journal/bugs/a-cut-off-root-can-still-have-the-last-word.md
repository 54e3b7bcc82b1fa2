# A cut-off root can still have the last word for plain clients

**Class:** promise. **State:** open.

**Found by** the model that wrote [the relay](a-cut-off-root-told-plain-clients-that-shards-were-missing.md), by reasoning.

**How it showed.** Cut a root and all leaves off from storage, or a root from every other node. `curl` and Prometheus get `shard_unavailable` or a stated gap from it, although another root reaches the shard.

**Cause.** A root seeks a relay only for a shard that it reads itself, and believes a leaf. One that reaches no server [cannot tell](the-only-node-that-runs-names-no-missing-shard.md) that from their being down. Writes, tallies and shards that are split during the query are not relayed.

**Fix.** None yet. Sluice's own clients ask their other servers.

**Test.** `TestARootWhoseLeavesAreCutOffTooReadsThroughAnother` in `internal/dev/treesim`, which is expected to fail. It shows the first case.
