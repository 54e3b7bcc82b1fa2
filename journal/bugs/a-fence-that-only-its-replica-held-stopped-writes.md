# A fence that only its own replica held stopped writes beside a full follower

**Class:** hang. **State:** fixed.

**Found by** the shard's simulation, in two of 100,000 schedules.

**How it showed.** B was away, and C had no room for a write. The leader appended a fence on B behind that. B returned and took both, and then nothing was committed while C stayed full, although two disks had room.

**Cause.** B does not count once it holds its fence, and C could not get to the fence. The leader [takes back](../taking-entries-back.md) only what no follower holds, and B held everything.

**Fix.** A replica commits neither its own fence nor what follows. So those entries are taken back too, if the third replica lacks them, and B then commits the write.
The write itself must stay: B may have committed it before the fence came, and forgotten that in a power cut.

**Test.** The script `retract_fence` in `internal/storage/replica/raft`, with three mutants. 200,000 random walks did not catch the one that drops the write, so the script has that order.
