# Checks of cancellation were eased, or timed the machine

**Class:** flaky test. **State:** fixed.

**Found by** a model that read the project's history for tests that were changed after they failed.

**How it showed.** The promise is that a cancellation frees every server within a second. Four checks judged it, each wrongly in one direction.
Two tests used the clock, and so could fail beside other programs. A third had failed that way, and was changed to count each node's processor time, which cannot see a node that
sleeps on its memory. And the outside check repeated a probe whenever only storage nodes were still busy and a replica had fetched something meanwhile, which could hide a leak there.

**Cause.** The clock measures the machine as well as the program, and processor time leaves out waiting. The gauge of reserved memory counts repair too.

**Fix.** The tests wait for a second, and then ask each node once whether it is idle. That second is the clock's, plus the longest that any one thread of the nodes has waited for a core, as Linux counts it.
The third test also keeps its limit on processor time. The outside check waits until no replica is catching up, probes once, and has a relabelling among its queries.

Our first stopwatch scaled the clock by the share of the processor time that the nodes asked for and got. A model that reviewed it showed that this eased the tests: at a load of 200 on 32 cores, a sleep of 3 s read as 0.4 to 1.0 s.
Sleep was scaled too, and the test's own polling made the waits. At the same load the present one reads 2.8 to 3.0 s, and the tests pass. The sum of the threads' waits will not do either, since it can exceed the clock's time.

A second reviewer found what is still looser than the clock: a wait for a core is excused even if the node has caused it, and the last question is not timed. Either limit would fail on a busy machine.

**Test.** `TestCancellingFreesEveryTierWithinASecond` and `TestCostlyRelabelsKeepToTheBudgetAndCanBeCancelled` in `internal/dev/e2e/queries`, and `TestACostlyRegexpIsFreedWithinASecond` in `internal/dev/e2e/operations`.
