# An override failed when empty disks learned their founding

**Class:** hang. **State:** fixed.

**Found by** one failure of `TestAnAcknowledgedLossIsNoLongerNamed` in CI.

**How it showed.** A shard that had been overridden before lost all three disks again. `sluice override` rebuilt the map, froze the replicas three times, and exited with 0. They thawed after 10 s, and stayed blocked.

**Cause.** The override surveyed the disks while they were empty, and so of no founding. They then read the earlier reseed from the rebuilt map, and joined its history and founding. An attempt was void if a frozen disk's founding differed from the survey's, and all attempts share one survey. The command counted the rebuilt map as a success.

**Fix.** A disk may have gained the founding that the override keeps. Any other change still voids the attempt. A verdict says if its shard's reseed has failed, and the command then fails too. There are ten attempts in place of three, since each replica that joins a history starts again, which voids one. That last part is from reading the code, and has no test.

**Test.** `TestAnOverrideTakesEmptyDisksThatLearnTheirFoundingMeanwhile` in `internal/storage/replica`, and `TestARebuiltMapDoesNotHideAFailedOverride` in `internal/cli`.

**Once more.** The same end-to-end test later failed with exit status 1, after one freeze and just as the map moved. Its log does not show whether the freeze or the record had failed. Both are now repeated for 3 s, with the same id and revision. That has no test of its own.
