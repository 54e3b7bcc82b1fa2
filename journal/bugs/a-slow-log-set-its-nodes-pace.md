# A slow log set its node's pace

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model), by reading [the fix for a hung log](a-hung-log-stalled-its-node.md).

**How it showed.** On a simulated clock, a log that takes 249 ms for each line held its writer for 25 s in 100 lines.

**Cause.** Only a line that took over 250 ms ended the waiting, and only until the queue was empty.

**Fix.** After four lines in a row of 20 ms or more, none is waited for until one is fast again.

**Test.** `TestASlowLogIsNotWaitedForUntilItIsFastAgain` in `internal/base/logqueue`.

**Cost.** A node that ends while its log is that slow may lose its last lines.
