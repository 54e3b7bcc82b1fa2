# Checks of cancellation were eased, or timed the machine

**Class:** flaky test. **State:** fixed.

**Found by** a model that read the project's history for tests that were changed after they failed.

**How it showed.** The promise is that a cancellation frees every server within a second. Four checks judged it, each wrongly in one direction.
Two tests used the clock, and so could fail beside other programs. A third had failed that way, and was changed to count each node's processor time, which cannot see a node that
sleeps on its memory. And the outside check repeated a probe whenever only storage nodes were still busy and a replica had fetched something meanwhile, which could hide a leak there.

**Cause.** The clock measures the machine as well as the program, and processor time leaves out waiting. The gauge of reserved memory counts repair too.

**Fix.** The tests share a stopwatch that scales the clock's time by the share of the processor time that the nodes asked for and got, as Linux counts it for each thread.
With free cores it is the clock. I considered subtracting the threads' waits instead: their sum can exceed the clock's time, so that the check could never fail, and their maximum misses that a cancellation passes three processes in turn.
The outside check now waits until no replica is catching up, probes once, and has a relabelling among its queries.

A build that gives memory back 2 s late fails with readings of 1.3 to 1.8 s, on a machine that was half busy. The sound build passes on two cores beside eight busy loops.
On a very busy machine a short sleep is scaled down too, and can go unseen there.

**Test.** `TestCancellingFreesEveryTierWithinASecond` and `TestCostlyRelabelsKeepToTheBudgetAndCanBeCancelled` in `internal/dev/e2e/queries`, and `TestACostlyRegexpIsFreedWithinASecond` in `internal/dev/e2e/operations`.
