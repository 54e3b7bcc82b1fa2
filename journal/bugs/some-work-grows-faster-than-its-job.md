# Some work grows faster than its job

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed, and why.**

- Archive a day of 10 series with a sample a second, and write one late sample into each. An export makes 561 requests in place of 1. By reading: in a series with a second layer, the scout stops at the first missing chunk (`store/scan_archive.go`).
- Import five copies of one export. That took 18.6 s on a loaded machine, and five separate exports 1.9 s. `isOrdered` (`upload/order.go`) cannot order backups with one start, so each sample is looked up in each other copy.

**Fix.** None was tried. Copies could be told by their manifests.

**Test.** No test yet.
