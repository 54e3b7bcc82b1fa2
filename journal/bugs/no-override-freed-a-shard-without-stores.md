# No override freed a shard whose stores were lost

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Each disk lost its manifest's block, after the logs were trimmed. Each replica waited for a peer's snapshot, and the override left all three alone.

**Cause.** The logs were sound, so Raft saw no obstacle. The reseed itself could already do without stores.

**Fix.** A survey says which entry a replica needs in a copy, and how far its own store can get. If no store can get as far as any replica needs, the override goes on from the best that is left. The status says so. It would not do to ask only whether all wait for a refill: an old store may still reach a peer's longer log.

**Test.** `TestAnOverrideFreesAShardWhoseStoresAreLost`, `TestAnOverrideLeavesAShardThatHasOneStore`.

**Cost.** The entries that are left in the logs are given up too, since they name series by the lost stores' numbers. They stay in `overridden`. The replicas and the root must have been upgraded.
