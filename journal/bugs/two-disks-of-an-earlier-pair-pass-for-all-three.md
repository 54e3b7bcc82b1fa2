# Two old disks of an earlier pair pass for all three

**Class:** loss. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Two disks were copied while the third replica was down. That returned, and went down again. A root confirmed 100 writes, and restarted, and the two disks went back to the copies.
The root logged that all disks had gone back, exported 10 of 110 samples as complete, and took another value for a confirmed one. Release cbf88cf3 does so too.

**Cause.** A restarted server [forgets its floor](../keeping-a-servers-floors.md) if the shard lacks an entry that it would take three bad disks to lose. `view.onAll` bounds that entry by the present fence. But copies from under an earlier fence also start without asking the third.

**Fix.** None has been tried. A server that never forgets refuses here, but also after a whole cluster has been put back on purpose.

**Test.** Expected to fail: `TestALossOnTwoDisksOfAnEarlierPairIsNoticed`.
