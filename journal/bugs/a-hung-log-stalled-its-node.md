# A log that hung stalled its node's tasks

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Freeze the disk that takes one leaf's standard error, as a stuck journald would. An in-cluster export and a restore never ended, and the leaf said ready.

**Cause.** Logging blocked, and a worker logs before it sends a task's outcome. Its links and polls still answered, so the task got no rival.

**Fix.** Moving that one line would have left every other. So a node's log goes through `internal/base/logqueue`. A line is waited for up to 250 ms, so that a sound log still has the last words before a crash. After one such wait, lines queue without waiting until the log has caught up.

**Test.** `TestAHungLogCostsOneWaitAndCountsWhatItLoses` in `internal/base/logqueue`, and `TestANodesLogDoesNotHoldItUp` in `internal/cli`.

**Cost.** Beyond 256 KiB, lines are dropped and counted, also those that record an operator's edits. A node that ends while its log hangs loses the queue.
