# Stores that were set aside mend no peer

**Class:** hang, and a loss if the operator followed the advice. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Two manifests could not be read for a second at a start, and the third store had one flipped bit. The two replicas copied that damage, and the status advised an override, although their sound stores were in `damaged`. The override dropped samples that those held.

**Cause.** A replica takes its store back only while no peer has one to copy, and a mend never read `damaged`.

**Fix.** Each store in `damaged` whose manifest can be read is [one more source](../mending-from-stores-that-were-set-aside.md) of the shard's mends, and of an override of damage.

The fix at first took a folder that could not be opened for a peer that is away. A second tester made listing it fail, and the override then never ended. Such a store now supplies nothing, and stays where it is.

**Test.** `TestAnOverrideOfDamageGoesOnBesideAStoreThatCannotBeOpened`, `TestStoresThatWereSetAsideMendTheThird`, `TestAnOverrideOfDamageKeepsWhatOnlyAStoreThatWasSetAsideHolds` and `TestAStoreThatWasSetAsideSuppliesNothingThatARollbackLost`.
