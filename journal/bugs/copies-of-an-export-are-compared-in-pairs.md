# Copies of an export are compared in pairs

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Importing five copies of one export took 18.6 s on a loaded machine, and five separate exports 1.9 s.

**Cause.** `isOrdered` (`upload/order.go`) cannot order backups with one start, so each sample is looked up in each other copy.

**Fix.** None was tried. Copies could be told by their manifests.

**Test.** No test yet.
