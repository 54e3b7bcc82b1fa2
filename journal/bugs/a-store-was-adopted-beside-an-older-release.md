# A replica copied an adopted store while the shard went on without it

**Class:** wrong answer. **State:** fixed, before any release had it.

**Found by** the shard's simulation, in two of 100,000 schedules.

**How it showed.** In a shard of version 3, C adopted its store at index 6, and A set out to copy that. B was elected meanwhile, and went on from index 4.
A then skipped two new entries, and readers missed a saved write. In the other schedule the copy never came, and the replica waited for it for ever.

**Cause.** Peers wait for an adoption because messages tell of a store that is ahead. Those of version 3 do not. `sluice override` leaves such a shard alone, but a query server of the older release does not.

**Fix.** No store is adopted unless all who take part know version 4. It is set aside, as in that release.
A store can also return just as its peers end their recovery. So a replica that has set out to copy an adopted store starts again from its disk, if its log is to go on without that.

**Test.** The script `store_beside_older` and `TestAReplicaEndsTheCopyOfAnAdoptedStoreThatALeaderHasSuperseded` in `internal/storage/replica/raft`, each with a mutant.
