# A busy root recorded nothing beside a slow replica

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** One follower's link was a little slower than the writes. After a power cut the other two disks went back, and the root exported as complete without the last 6 to 7 s of its own writes.

**Cause.** A server asked only about shards that it had stopped writing to, and else trusted the leader's receipts. Those tell of a replica that is away, but not of one that answers and falls behind.

**Fix.** It asks about busy shards too, each second, and records the floor if the third replica does not get it within half a second.

That was later replaced: a server now [records every write](../recording-every-write.md), whatever the third replica does.

**Test.** `TestEveryKindOfChangeIsRecordedBeforeItIsConfirmed` in `internal/storage/replica`.
