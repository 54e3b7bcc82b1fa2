# The log that was kept for an absent replica filled its peers' disks

**Class:** hang. **State:** fixed.

**Found by** a model that tested the store and the replicas independently.

**How it showed.** Disks of 500 MiB held a store of 271. C was stopped, and writes went on. At a log of 192 MiB the shard said that its disk was full, and took no writes until C returned. Commit a9136c6 had gone on.

**Cause.** The log was kept until it was as large as the store, or was itself full. A later change had the store call the disk full first, so the log never was.

**Fix.** [No more is kept than is still free](../what-a-peer-may-keep.md), with room left for the largest merge. The absent replica may then need a refill. The first version woke its loop after each step of giving way, and spun where a step freed nothing, in 3 of 10,000 schedules.

**Test.** `TestTheLogForAnAbsentPeerLeavesRoomForWritesAndMerges` and `TestAShortAbsenceCostsNoRefillOnADiskTooTightForMerges` in `internal/storage/replica`.
