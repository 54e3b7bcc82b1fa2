# Copies of an export are compared in pairs

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Importing five copies of one export took 18.6 s on a loaded machine, and five separate exports 1.9 s.

**Cause.** `isOrdered` (`upload/order.go`) cannot order backups with one start, so each sample was looked up in each other copy, and all were sent.

**Fix.** Of the backups with equal manifests, checksum included, only the last is compared and sent. Each is still verified.

**Test.** `TestCopiesOfABackupAreSentOnce` in `internal/transfer/upload`.

**Cost.** None.
