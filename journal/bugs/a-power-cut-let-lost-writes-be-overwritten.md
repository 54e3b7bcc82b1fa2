# After a power cut, a disk with lost writes was overwritten

**Class:** loss. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Snapshot three running replicas, write, and cut the power a second later. All go back, and writes go on. A later disk returned, said ready, and lost those writes.

**Cause.** Its commit position was not synced, so the writes looked like an uncommitted tail. `durable.accept` replaced that across a leap, and `mayGiveWayTo` compared only through the commit.

**Fix.** None yet.

**Test.** None yet.
