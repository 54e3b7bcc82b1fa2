# A root that was partly cut off told plain clients that sound shards were missing

**Class:** promise. **State:** fixed.

**Found by** the model that fixed this for Sluice's own client, by reasoning.

**How it showed.** A root reaches another root, but neither storage nor the leaves. `curl` and Prometheus got `shard_unavailable`, or a gap.

**Cause.** A query could not move to another root. Only Sluice's own client [asked its spares](a-partly-cut-off-root-has-the-last-word.md).

**Fix.** A root that gives up on a shard's replicas asks the other roots too. One that reaches them reads the shard from the cursor on, as a leaf would (`query/relay.go`).
The first version waited for each shard anew. A sum goes through its shards in turn, so at 800 shards an error after 15 s would have become hours. So a run keeps its relay, and new runs begin with it for a minute. If the relay fails, they go back to the replicas.

**Limit.** A root that reaches no other server still names the shards. It [cannot tell](the-only-node-that-runs-names-no-missing-shard.md) that from their being down. So does one whose leaves are all cut off from storage as well, or whose other roots run cbf88cf3. That is [still open](a-cut-off-root-can-still-have-the-last-word.md).

**Test.** `TestARootThatReachesOnlyAnotherRootReadsThroughIt` and `TestARootGoesBackToTheReplicasWhenItsRelayFails` in `internal/dev/treesim`.

**Cost.** While the cut lasts, the queries of about 15 s in each 75 s first sit out `shard_wait`.
