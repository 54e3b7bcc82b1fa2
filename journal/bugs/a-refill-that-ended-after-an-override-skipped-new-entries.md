# A refill or a mend that ended after an override made a store skip new entries

**Class:** wrong answer. **State:** fixed.

**Found by** a model, by reasoning from [a failure of the shard's simulation](a-store-was-adopted-beside-an-older-release.md). A directed test then showed it.

**How it showed.** C had copied a store at index 33, and its disk was slow to put that in place. A and B lost their disks, and an override went on from C's log, at index 3.
C then got the copy. It skipped the new entries 4 to 33, showed the old ones, and was ready. A minute later the scrubs reported that the replicas differ.

**Cause.** The Raft node notes how far the store is when an era begins. It took anything that the store got later for the new era's.

**Fix.** The loop ends any refill or mend, and waits for that, before the node gets an override or the news of one. Here the copy is then in place, and the override keeps it.
A replica whose disk hangs at that moment answers nobody until it goes on.

Starting the session again was simpler, but an override that is repeated after that start begins yet another era, and could meet the resumed refill each time.

**Test.** `TestAnOverrideWaitsForWhatAStoreIsAboutToGet` in `internal/storage/replica`, with three mutants.
