# A task's message kept its polls out

**Class:** promise. **State:** fixed.

**Found by** a model that tested the pools with the real binary, beside fd531f7c.

**How it showed.** On a lone root of 64 MiB, `export --in-cluster` with a selector of 9,000 names was retried, and failed with "the task's driver was silent". With fd531f7c it took 0.6 s.

**Cause.** The task's message filled the Forms pool's own bytes, and the task took the common ones. Its polls were refused, so it ended after 10 s as if its driver had died.
Our first guess was the neighbouring fault: a task that fits the Large pool's limit, but not beside its own message, looked as if it waited for others, for 30 minutes.

**Fix.** A task's message is kept in Overdraft. A worker that refuses a task while no query or write holds common bytes says so, and the driver asks it only three times.

**Test.** `TestATaskWithALongSelectorLeavesRoomForItsPolls` in `internal/dev/e2e/bucket`, `TestARefusalSaysWhetherOtherWorkIsInTheWay` in `internal/transfer/worker`, and `TestAJobEndsSoonIfEveryWorkerIsTooSmall` in `internal/transfer/driver`.
