# After a reseed, the end of a returning log was overwritten

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A power cut just after a write, a rollback, and then a stand-in or an override without one seat. When the disk with that write returned to the seat, its [last append](a-power-cut-let-lost-writes-be-overwritten.md) was not copied aside.

**Cause.** The copy is made if another disk has recovered in that seat, which the peers' `Joined` shows. Every reseed zeroed that.

**Fix.** A reseed keeps it for the seat that it leaves out (`durable.enterBy`). The others must still be zeroed, since a reseed may go on with old disks, which are then the good ones.

**Test.** `TestTheEndOfALogIsKeptIfARollbackMayHaveLostIt`.

**Cost.** A replica of cbf88cf3 that was left out zeroes its own, so its disk counts as old until it has recovered.
