# Disks that fill far ahead of their stores stop reads

**Class:** hang. **State:** fixed.

**Found by** a model that tested the replicas' fixes independently, in a simulated shard.

**How it showed.** Two followers' seals were held up, until ten saved writes waited on each, on nodes of 64 KiB. Another program then took all free space. Reads and deletions waited for space. Nothing was lost.

**Cause.** A replica reads only once it has applied all that is saved. Those writes fit neither its memory nor its disk.

**Fix.** While a seal is under way, a replica whose store is behind takes no more samples than its memory has room for, and a leader starts no round.
[A bounded overdraft](disks-that-filled-under-full-memtables-stopped-reads.md) covers the writes under way.

That first fix left out a replica that catches up: its log can run far ahead before its first seal begins. Now the bound holds then too, with the overdraft added, so that a store which keeps pace holds up no write.
It holds only while the store is at work. A first form went by the leader's commit index, and the simulation caught that: a follower with one entry that was never committed refused for ever the message that replaces it.
A store that has failed or is being refilled is exempt, since waiting would not help it. That leaves [one case open](a-follower-whose-seals-fail-confirms-too-much.md).

**Cost.** If the third replica is away, writes wait until the one that catches up has applied nearly all, and not only logged it. That was not measured.

**Test.** `TestDisksThatFillFarAheadOfTheirStoresStillServeReadsAndDeletions` in `internal/storage/replica`. It used to demand that all ten writes be saved, which is what the fix prevents. It now writes until they are, or until the shard confirms no more.
`TestAFollowerThatCatchesUpConfirmsNoMoreThanAFullDiskLetsItApply` has the second case. Its first form held up reads of the table, and passed without the fix: applying an accepted write reads no file.
