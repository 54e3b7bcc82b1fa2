# Restoring the eased tests

## The problem

A review of the history found fault tests that had been eased when they failed: a wait added, a case skipped, a mutant dropped. Each was put back, or given a successor. Three had hidden bugs, which are now fixed, and one of those led to a fourth, which is open.

## Each test

They are in `internal/storage/replica` unless a package is named.

| Test | What was eased | What it is now | What that showed |
|---|---|---|---|
| `TestALeaderThatSlowsDownIsKept` | It forgave elections for slowness. | It forgives none, in 20 seeds. | [A bug](bugs/a-leader-is-deposed-by-chance-on-uneven-links.md). |
| `TestAShardOutlivesAllItsFirstMachines` in `e2e/healing` | It waited for the new voter before its last kill. | As it was. A scripted test holds that moment open. | [A bug](bugs/the-map-listed-a-voter-that-could-not-vote.md), and [one that is open](bugs/a-death-just-after-an-addition-stops-a-shard.md). |
| The model tests in `store` | An idle store could lack due excerpts. With `-short`, the archive had a quarter of its seeds. | The store has one tick, and nobody wakes it. All seeds run. | [A bug](bugs/an-idle-store-made-no-excerpt-of-a-forecast.md). |
| Both tests of missed writes in `e2e/replicas` | They skipped once a peer was fenced. The mutant of a day's union and one round of exports were dropped. | Their program is built with the fence after an hour. They never skip, and both are back. | They pass, and catch both mutants. |
| `TestRandomWalks` in `raft` | It no longer checked that a log without the last commit cannot be elected. | It does, and now beside a bad disk too. | 60,000 walks pass. The check catches a mutant that was left to a script. |
| The same | It excused a wait if a voter that was being removed had lost its disk. | Only until the map knows of the removal, which is what the promise says. | 40,000 walks pass. With no excuse at all, seed 9598 waits beside two bad disks. |
| `TestHealing`, `TestGrowing` | No fault came for 14 s after an override. | The next move follows at once. | 1,000 schedules of healing pass, with 399 overrides. |
| `TestSimulation` | It lost no sample on all three replicas during a refill. | It does. The sample is mended, or lost alone. | 102 such losses never met a refill, so `TestALossBesideARefillIsMendedOrCostsOnlyItsSample` scripts it. That has both outcomes. |
| `TestInitMayFollowAStartThatForgotIt` | It stopped all three nodes first. | It also goes one by one, with four pauses. Only the third may be refused, as a disk in use. | It passes. |
| `TestBothHalvesOfASplitShardKeepTheirParentsFiles` in `e2e/bucket` | It allowed reads of indexes. | It still does, since an heir that replays the log must archive for itself. `TestHeirsThatInheritStubsReadNoArchivedDay` allows none. | It passes. The manual had left that case out. |
| Tests of memory in `treesim` | Leaves of 600 KiB, 4 MiB and 6 MiB became larger. | `TestATinyLeafAnswersOrRefusesForGood` has the old sizes. | They take 0, 2 and 2 selectors of a query, and refuse more for good. The first took one before there were pools, and the last took four. |

## Mutants that had no successor

| Mutant | Now caught by |
|---|---|
| A lifted fence is forgotten. | `TestAPeerTellsOfAFenceThatHasBeenLifted`. Today's leaders lift only after the replica has caught up, so it tests the rule directly. |
| A damaged store is compared. | `TestADamagedReplicaComparesNothing` |
| A restore believes a backup without a history, or without a shard's log. | Two tests that `transfer/upload` already had. |
| A trimmed leap shows no fork. | The script `fork` in `raft`. The other mutants on leaps were of rules that went with the eras. |

## A check that failed by chance

`TestGrowing` requires that some schedule has a request refused as withdrawn. Its schedules have 10 to 30 moves, and that took two rare ones in the right order. Now each ends by sending every attempt that it has withdrawn, after all its splits. 200 schedules then had 24 such refusals.

## What is still left out

- The walks stop a given-up replica before a peer's disk goes bad, and end if all founders' disks are from before version 5. The first has a test of its own that is expected to fail, `TestAGivenUpReplicaVouchesForNoOldDisk`.
- The register's mutants may show as any broken promise. Asking again for lists that differ failed for at least three, since the simulation stops at the fork that comes first.
- The simulations of whole replicas end partitions before an override. Only the walks have both at once.
- `sluice override` returns once the reseed is recorded. Until a second replica is ready, what only the seed has is on one disk.
