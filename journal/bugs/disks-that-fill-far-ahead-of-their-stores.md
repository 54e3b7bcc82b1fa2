# Disks that fill far ahead of their stores stop reads

**Class:** hang. **State:** open.

**Found by** a model that tested the replicas' fixes independently, in a simulated shard.

**How it showed.** Two followers' seals were held up, until ten saved writes waited on each, on nodes of 64 KiB. Another program then took all free space. Reads and deletions waited for space. Nothing was lost.

**Cause.** A replica reads only once it has applied all that is saved. Those writes fit neither its memory nor its disk.

**Fix.** None. [A bounded overdraft](disks-that-filled-under-full-memtables-stopped-reads.md) covers the writes under way, but the log may be far longer than memory. A file that holds the room for the seals would need to be as large as that log, and the other program could take it as soon as it is freed. That was not tried.

**Test.** `TestDisksThatFillFarAheadOfTheirStoresStillServeReadsAndDeletions` in `internal/storage/replica`, which is expected to fail.
