# A disk that an override gave up can halt its shard

**Class:** hang. **State:** fixed.

**Found by** a model that tested [the fix for two branches](a-disk-that-was-given-up-returned-with-a-higher-era.md) independently. That fix brought it.

**How it showed.** A blank A, and a copy of C from before the shard's last start, went on without B by an override, and saved writes. B then returned while A and C started too, or had only been cut off and was reached again.
All three halted, where B used to set its disk aside. Nothing is lost, but the shard is down until [an operator empties B](../../docs/runbooks.md#sluicereplicahalted).

**Cause.** Each side has a leap that the other rules out, and no disk shows which came later. So a replica yields only if it starts and its peer runs. Here both start, or both run.

**Fix.** At first none. With what the disks record today, the halt is the safe answer: the same disks can come from a history in which B has the last writes. The wall time of each override would tell the two apart, but a wrong clock would then discard a disk.

Histories ended it. The map records which one is current, so no disk has to show which came later.

**Test.** `TestADiskThatWasGivenUpIsSetAside`, cases "whole" and "running on", in `internal/storage/replica`.
