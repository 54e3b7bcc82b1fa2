# After one missing shard, a partial export gave up a sound one in a rolling restart

**Class:** promise. **State:** fixed.

**Found by** a model that followed up leads in the core.

**How it showed.** One shard was down, and another had a rolling restart. 6 to 9 of 12 slow exports with `allow_partial` named the second as missing too, though it always had two ready replicas.

**Cause.** Once a shard is missing, the wait for the next counts from when its stream ended, so that shards which fail together are waited for together. That old failure also used up the replica's turn. With the second replica serving the other vote and the third down, the wait was over before the first had been dialled again.

**Fix.** A failure from before the wait does not use up a turn. A shard that is still down costs one more dial.

That alone left 3 or 4 of 12. When the same replica was chosen again at once, the input kept the stream that had ended, and read the old failure a second time. It now closes that stream first.

**Test.** `TestAReplicaThatFailedLongAgoIsAskedAgain` in `internal/query/hedge`, and `TestAMissingShardCostsNoOtherItsRollingRestart` in `internal/dev/treesim`.
