# Two copies from before an override halt a shard beside its good disk

**Class:** hang. **State:** fixed.

**Found by** a model that reviewed [the halt for a disk that is alone in its era](a-disk-that-forgot-its-fork-won-at-a-start.md) independently. That fix brought it.

**How it showed.** A shard had an override, and three more starts. Then A and C started on copies from before the override, and B on its own disk. All three halted, where the shard used to wait, and one override kept every write.
The operator must [empty the two that agree](../../docs/runbooks.md#sluicereplicahalted). Emptying B loses writes.

**Cause.** B has forgotten the copies' last leap. So it looks like a disk that returns from another branch, after the shard has gone back to copies and saved writes on them.

**Fix.** At first none. With what the disks record today, the halt is the safe answer: going on from B would lose those writes in the other case. Remembering more leaps only moves the limit.

Histories ended it. The map says that B's is current, so the copies join it or are set aside. If the map has gone back with the copies, [the other case](a-returning-disks-map-undoes-a-restore.md) is left.

**Test.** `TestOneOverrideGoesOnFromTheCurrentHistory`, case "beside two copies", in `internal/storage/replica`.
