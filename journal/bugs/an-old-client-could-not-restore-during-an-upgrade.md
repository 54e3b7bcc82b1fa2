# An old client could not restore during an upgrade

**Class:** outage. **State:** fixed before any release.

**Found by** an independent tester (a model).

**How it showed.** With an archive, a restore by cbf88cf3 exited with 1 from the upgrade of the roots until that of the storage nodes, which is the manual's order.

**Cause.** A new root attaches days by a call that old replicas do not serve. [The first fix](a-restore-that-could-not-attach-saved-nothing.md) writes such days, but is in the new client, which is upgraded last.

**Fix.** If no replica of a shard leads and one does not serve the call, the root counts that shard's samples as left. Clients of both releases then write the day. It does so only before it has sent that shard anything, and waits for the other shards. Using the old call would let a late attachment undo a deletion again.

**Test.** `TestADayIsLeftToBeWrittenIfALeaderHasYetToBeUpgraded` in `internal/storage/archive`.

**Cost.** Such days are written, which is slower. So is a day that meets an election in a shard of two releases.
