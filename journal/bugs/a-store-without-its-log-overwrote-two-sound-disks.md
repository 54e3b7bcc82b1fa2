# A store without its log overwrote two sound disks

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a rollback, a longer store from before it returned without its log, at a cold start. The override that the status named made it the seed. Both other disks were refilled, and the 1,000 samples since the rollback were gone.

**Cause.** `raft.Override` adopted the store with the highest index, and took every shorter disk for a prefix of it. The check before a refill agreed, since the seed had lost its leaps with its log.

**Fix.** The map records an adopted store's branch with each earlier history. A disk of that history joins only if it names the same branch, and is otherwise set aside, however late it returns. A store is not adopted at all if both other logs show that they have left its branch: it is then the one that is kept.

One log against one store cannot show which is the present line. The longer one goes on, as before.

**Test.** `TestAnOverrideKeepsBothSidesOfARollbackBesideALongerStoreWithoutItsLog`.

**Cost.** A sound disk from before the adopted store's last cold start is kept for nothing. So is any disk that has had a cold start, if the store is one of cbf88cf3, which names no branch. That release ignores the new field, so the rule needs upgraded placers and replicas. A store that was refilled beyond its log since the replica started goes by that log's branch.
