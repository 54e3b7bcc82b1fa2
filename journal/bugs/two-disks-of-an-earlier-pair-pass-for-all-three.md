# Two old disks of an earlier pair pass for all three

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Two disks were copied while the third replica was down. That returned, and went down again. A root confirmed 100 writes, and restarted, and the two disks went back to the copies.
The root logged that all disks had gone back, exported 10 of 110 samples as complete, and took another value for a confirmed one. Release cbf88cf3 does so too.

**Cause.** A restarted server [forgot its floor](../keeping-a-servers-floors.md) if the shard lacked an entry that it would take three bad disks to lose. That entry was bounded by the present fence. But copies from under an earlier fence also start without asking the third.

**Fix.** A server [records every write, and forgets none](../recording-every-write.md) because disks have gone back.

**Test.** `TestALossOnTwoDisksOfAnEarlierPairIsNoticed` in `internal/storage/replica`.

**Cost.** To put a whole cluster back on purpose, an operator must delete the servers' records, or override.
