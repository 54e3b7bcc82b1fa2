# Stores that were set aside mend no peer

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Two manifests could not be read for a second at a start, and the third store had one flipped bit. The two replicas copied that damage, and the status advised an override, although their sound stores were in `damaged`. They stay there, also after the override.

**Cause.** A replica takes its store back only while no peer has one to copy, and a mend never reads `damaged`.

**Fix.** None was tried. A store in `damaged` could be one more source of a mend.

**Test.** `TestStoresThatWereSetAsideMendTheThird` is expected to fail.
