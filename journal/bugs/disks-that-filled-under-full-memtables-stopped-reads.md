# Disks that filled under full memtables stopped reads

**Class:** hang. **State:** fixed.

**Found by** the replicas' simulation, once in over 15,000 schedules. A model that tested the replicas' fixes independently built the state on purpose.

**How it showed.** All free space vanished at once, while both followers waited for a seal to make room for a saved write. They could not apply it, so they served no read, and the deletion that would have freed the disks waited behind it.

**Cause.** A store counts as full while it can still seal its memtables. That holds against its own writes, but not against another program's. `makeRoom` then failed for good.

**Fix.** If a seal fails for want of room, `Apply` may pass the memtables' limit by one command's share, at most 8 MiB. The shard sends no more samples, and merges, whose memory that takes, have stopped.
Followers are also [kept from getting further behind](disks-that-fill-far-ahead-of-their-stores.md).

**Test.** `TestDisksThatFillUnderFullMemtablesStillServeReadsAndDeletions` in `internal/storage/replica`.
