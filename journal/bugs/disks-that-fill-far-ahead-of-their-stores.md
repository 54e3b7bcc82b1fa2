# Disks that fill far ahead of their stores stop reads

**Class:** hang. **State:** open, in the case that is named below.

**Found by** a model that tested the replicas' fixes independently, in a simulated shard.

**How it showed.** Two followers' seals were held up, until ten saved writes waited on each, on nodes of 64 KiB. Another program then took all free space. Reads and deletions waited for space. Nothing was lost.

**Cause.** A replica reads only once it has applied all that is saved. Those writes fit neither its memory nor its disk.

**Fix.** While a seal is under way, a replica whose store is behind takes no more samples than its memory has room for, and a leader starts no round.
[A bounded overdraft](disks-that-filled-under-full-memtables-stopped-reads.md) covers the writes under way. A replica that catches up while no seal runs, or whose seal has failed, may still get further ahead.

**Test.** `TestDisksThatFillFarAheadOfTheirStoresStillServeReadsAndDeletions` in `internal/storage/replica`. It used to demand that all ten writes be saved, which is what the fix prevents. It now writes until they are, or until the shard confirms no more.
