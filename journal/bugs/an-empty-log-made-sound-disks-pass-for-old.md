# An empty log made sound disks pass for old

**Class:** hang. **State:** fixed before any release.

**Found by** the simulation of archiving, in one of 1,000 schedules.

**How it showed.** Just after a stand-in, one replica's log went back to a copy from when it was empty. Both peers then took their own disks for old, and the shard waited for an override.

**Cause.** An empty log takes its store's history. This one kept the terms of the recoveries of which it had heard in the history before. The peers had not yet recovered in the new one, so it knew of later recoveries than their own disks did.

**Fix.** It forgets those, as every other way into a history does.

**Test.** `TestAnEmptyLogBringsNoRecoveriesIntoItsStoresHistory` in `internal/storage/replica`.
