# Building a pattern's table outlived the query's cancellation

**Class:** promise. **State:** fixed.

**Found by** the test suite, twice on a busy machine.

**How it showed.** A scan with a pattern of 6,000 wildcards held its memory for 1.12 and 1.22 s after its client had left. Usually that takes 12 to 30 ms. In the run whose log was read, the leaf had just tried a spare.

**Cause.** Each scan first tries to build [a table](../matching-with-a-table.md) for its pattern. That was bounded, but took 250 ms here, and looked at no context. On a crowded machine it takes several times as long, the replica seems stuck, and its spare begins the same work just before the cancellation. No release had this.
The first guess was [the test's own probes](timing-a-cancellation-timed-the-probes.md), and the test failed again after those were mended.

**Fix.** The builder gives up when the context ends, as it does when it runs out of steps. The pattern then runs without a table, and matches the same.

**Test.** `TestACancelledCompilationBuildsNoTableAndStillMatches` in `internal/model/selector`. `TestACostlyRegexpIsFreedWithinASecond` is unchanged.
