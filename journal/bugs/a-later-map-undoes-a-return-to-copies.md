# A later map undoes a return to copies

**Class:** loss. **State:** fixed, but for a clock that has gone back.

**Found by** an independent tester (a model).

**How it showed.** A cluster's disks were copied, a shard was overridden, and later all disks went back to the copies. After 100 more writes, one node started on its later disk. Its map replaced the running one, and by its override the other two disks were given up. Exports were complete without the 100 writes.
That took a later map which had been rebuilt, or had seen over eight restarts of the cluster.

**Cause.** A value listed only its last eight cold rounds, and a forced round began the list anew. Any round with a lower ballot than the list's beginning passed for an ancestor.

**Fix.** The list keeps every cold round. Cold and forced rounds also record their time. A forced round gives up only the rounds before it, so a line with a later one is a fork: both maps stop, and an operator chooses.

| For forced rounds | Outcome |
|---|---|
| Keep the list across them, and call each round that it lacks a fork | The placers that are left may have missed a restart, or have empty disks. A machine that returns after an ordinary override would stop the map. |
| Call it a fork only if each line has a round that the other lacks | It misses a map that was rebuilt from empty disks. |
| **Compare the times** | Chosen. A restart that an override never saw, and a restart after it, leave the same disks but for the time. |

A round's time is above every time that it has seen, so no clock makes a line fork from its own past, or from one that an operator has just given up. A clock that was ahead can cause a needless fork, which loses nothing.

**What is left.** The later disk still wins if the copies were started under a clock that stood before the override. Without the times, nothing tells that from a machine which an override has given up. `TestAnAbandonedForcedRoundIsAForkWhateverTheClocks` shows it, and is expected to fail.

A disk of cbf88cf3 used to win too, since that release recorded no times. But a round with a time is from a later release, and so cannot have come before a forced round without one. That is now a fork, whatever the clocks say.

**Cost.** About 140 bytes in the map for each cold start since the last rebuild. The fields are optional, and cbf88cf3 ignores them.

**Test.** `TestAnAbandonedLineWithAForcedRoundOrManyRestartsIsAFork`. `TestAForcedRoundGivesUpEarlierRestartsThatItNeverSaw` and `TestAForcedRoundGivesUpWhatItSeesWhateverTheClocks` have the cases that must be no fork.
