# An override failed when empty disks learned their founding

**Class:** hang. **State:** fixed.

**Found by** one failure of `TestAnAcknowledgedLossIsNoLongerNamed` in CI.

**How it showed.** A shard that had been overridden before lost all three disks again. `sluice override` rebuilt the map, froze the replicas three times, and exited with 0. They thawed after 10 s, and stayed blocked.

**Cause.** The override surveyed the disks while they were empty, and so of no founding. They then read the earlier reseed from the rebuilt map, and joined its history and founding. An attempt was void if a frozen disk's founding differed from the survey's, and all attempts share one survey. The command counted the rebuilt map as a success.

**Fix.** A disk may have gained the founding that the override keeps. Any other change still voids the attempt. A verdict says if its shard's reseed has failed, and the command then fails too. There are ten attempts in place of three, since each replica that joins a history starts again, which voids one. That last part is from reading the code, and has no test.

**Test.** `TestAnOverrideTakesEmptyDisksThatLearnTheirFoundingMeanwhile` in `internal/storage/replica`, and `TestARebuiltMapDoesNotHideAFailedOverride` in `internal/cli`.

**Once more.** The same end-to-end test failed again, and the freeze and the record were then repeated for 3 s, on a guess. Without that it failed in 7 of 9 runs on an overloaded machine. A simulation with slow syncs showed three causes:

1. A replica that was restarting to join the earlier history refused the freeze.
2. One that joined after the freeze forgot it, so the command exited with 0 and the shard stayed blocked.
3. The replicas' requests began rounds that could not pass, and those overtook the round that rebuilds the map.

The override now waits until the replicas have joined, and a proposer that has found too many empty disks only looks until that has changed. Only the freeze is still repeated, for a restart by chance.

| Overrides that freed the shard | Syncs of up to 200 ms | Up to 1 s |
|---|---|---|
| With no repeat | 55 of 100 | 27 of 100 |
| With both repeated | 98 of 100 | 59 of 100 |
| With the two fixes, and no repeat | 40 of 40 | 40 of 40 |

The tests are `TestOneOverrideSufficesWhenAllDisksAreLostAgain` and `TestAnOverrideOutlastsARestartAtItsFreeze`.
