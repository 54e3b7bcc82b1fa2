# After a power cut, a disk with lost writes was overwritten

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Snapshot three running replicas, write, and cut the power a second later. All go back, and writes go on. A later disk returned, said ready, and lost those writes.

**Cause.** Its commit position was not synced, so the writes looked like an uncommitted tail. `durable.accept` replaced that across a leap, and `mayGiveWayTo` compared only through the commit.

**Fix.** Two steps.

1. The log knew more than it said. The first record of an append has a mark if the entry before it was committed, but only a damaged log used that. Now each start takes the commit from the marks. So all but the last append count as committed, and the shard halts as the manual says.
2. Nothing can tell whether the last append was confirmed, or a tail that cbf88cf3 wrote without marks. If a cold start has gone on without it, on another disk in its seat (`durable.checkTail`), its files are copied to `overridden` before it gives way.

The first try set the whole disk aside for such a tail. In 4 of 600 random walks that hit a shard which had lost nothing, since a leap can also skip a tail after plain crashes. Asking that the disk also be known as old made that rarer, and did not end it. So a halt would be wrong there, and the copy must be cheap. The cheap copy needs that condition too: without it, 2 of 300 schedules kept the tail of a fenced replica.

**Test.** `TestADiskWithLostWritesHaltsItsShardAfterAPowerCut`, `TestTheEndOfALogIsKeptIfARollbackMayHaveLostIt`, and `TestTheEndOfALogIsNotKeptIfItWasNeverSaved`.

**Cost.** Seldom, a log file of about 16 MiB is kept for nothing. If only the last append was lost, the shard goes on, and the status names the folder. That append is not kept if the other disk in its seat never finished its recovery.
