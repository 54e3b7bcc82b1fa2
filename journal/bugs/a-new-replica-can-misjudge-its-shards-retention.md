# A new replica can misjudge its shard's retention

**Class:** loss. **State:** open.

**Found by** the model that fixed the rest.

**How it showed.** By reading, after [the fix](stale-settings-can-still-reach-a-shard.md).

- Spares with a stale retention keep it if they form a new shard while its parent runs cbf88cf3, and has a final cutoff from a retention that has ended.
- A replica on a new disk takes the longer retention of its two peers if the outvoted one cannot tell that it is outvoted: it has not caught up, or the cutoff is final just then. That loses nothing, but days stop expiring until `data_dir/settings` is deleted.

**Cause.** cbf88cf3 tells only the replicas of its own shard which cutoff it finds due. And only a cutoff that is not yet final shows what two replicas agree on.

**Fix.** None. Running such spares without a retention would end that of every shard which grows during an upgrade.

**Test.** None yet.
