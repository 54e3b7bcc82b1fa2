# Short pauses of a root failed or starved jobs

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model), in the unreleased rule that [ends work for a silent parent](../silent-parents.md). cbf88cf3 finishes all three jobs.

**How it showed.**

1. Eight pauses of 0.9 s failed an export in the cluster, a backup or a restore with eight workers.
2. An aggregation of 155 s never ended if its root paused once in 62 s.
3. Beside a dead replica, one pause ended exports with a `shard_wait` of 0 or 500 ms as `shard_unavailable`.

**Cause.** A child guessed that its parent was only slow, from five pauses on one link, each within a minute of the last. But the driver gave each repeat to another worker, and counted it against the file; and long work outlasted the minute.
In the third case, the replica closed its link to free a half-written frame, and the root took that for its last turn.

**Fix.** The count is gone. The parent knows what it repeats, so it marks the work that silence may end, and leaves the mark off the repeat of work that had delivered nothing. The driver blames neither file nor worker for a pause. A node whose working link closes is dialled again before its shard is given up.
Reading showed a fourth fault: a merge noticed each ended input only when it needed that one, so leaves redid their work in turn. Now all are reopened together. A first try did that only when the first end came, and often missed the others, which were still on their way. So it is done on each tick of that wait.

**Not taken.** A longer memory for pauses would still be one for each worker, and would keep other queries' memory behind a frozen root. Leaving the link open would keep the frame's memory.

**Test.** `TestTheRootsPausesCostEachFileOneAttempt` in `internal/transfer/driver`. `TestWorkThatOutlastsTheTimeBetweenPausesIsLostOnlyOnce` and `TestAReplicaThatHangsUpIsDialledAgain` in `internal/dev/treesim`, with mutants.
The rule had also made `TestACancelledTaskIsFreedPastItsFrozenWorker` pass without any cancellation, so that test now turns the rule off. `TestARootThatPausesGivesTheWholeAnswer` pauses a busy root again.

**Cost.** Behind a frozen server, a repeat [is freed only with its link](cancellation-and-memory-have-remaining-gaps.md). An aggregation that has begun to deliver still computes its rest anew after a pause.
