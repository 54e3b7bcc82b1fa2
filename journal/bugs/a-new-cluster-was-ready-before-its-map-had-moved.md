# A new cluster was ready before its map had moved, and two faults in turn then stopped it

**Class:** hang. **State:** fixed.

**Found by** one failure of `TestAReplicaRestartsSoonAfterAnotherHasDied` on a busy machine.

**How it showed.** Seconds after the founding, A died and was fenced, and B came back with an empty disk. B then said "the map waits for storage-0-a", and the shard stood until A returned.

**Cause.** A map begins on the three replicas of shard 0, and then moves to four placers or more. Three placers, of which one is dead and one is empty, are no quorum. The move takes three rounds, and nothing waited for it: in six starts of one shard, it ended between 0.25 s before and 1 ms after `sluice up` returned. If A dies in the middle, B has to finish the move, and that raced with the 2 s of the fence.

We have no logs of the failed run, so this is the cause that gives its message, and is not proved to be that run's. Our first guesses did not fail in 240 simulated schedules: slow disks slow the fence as much as the move, and roots that do not answer at all hold up the replicas too. A root that is merely slow does it. With 150 ms added to its messages, every seed failed.

**Fix.** The founders are not ready until the map has moved, or for at most 15 s, since the other nodes may not have been started. A placer that finds a move half done now finishes it at once, and not a second later.

**What is left.** On three machines with no fourth, the placers become a pair about when the shard does. A disk that is emptied within a second or so of the fence can still beat that.

**Test.** `TestANewClusterOutlastsTwoFaultsInTurnOnceItIsReady` in `internal/storage/replica` failed in 9 of its 15 cases before.
