# A refill overwrote the last disk with lost writes

**Class:** loss. **State:** fixed.

**Found by** a model that read the code. An independent tester (a model) showed it on real processes.

**How it showed.** A shard goes back to copies that lack 1,000 confirmed samples, and one later disk is put on a shelf. After eight restarts and a trim of the log, that disk returns. All three replicas should halt. Instead its store and log were replaced within 0.1 s.

**Cause.** A replica kept its first leap and the last three. It took any position between those for one of its own history, so the disk seemed merely behind.

**Fix.** Replicas [keep every leap](../proving-continuity.md), so the shard halts. And a replica gives way to a peer's store only if that peer's leaps show that it holds the replica's entries. Otherwise the disk moves to `overridden`.
To halt there too would let one harmless old disk stop a shard whose leaps release cbf88cf3 has forgotten.

The cost: such a harmless disk is kept, and takes room until an operator deletes it. From the fifth cold start on, each writes one small file more.

**Test.** `TestADiskWithLostWritesHaltsItsShardAfterManyRestarts`, `TestADiskIsKeptIfItsPeersCannotTellWhetherTheyHoldIt`, `TestAnOldDiskIsRefilledAfterManyRestarts`, `TestLeapsOutlastEachDisk` and `TestForgottenLeapsAreFoundInTheLog` in `internal/storage/replica`.
