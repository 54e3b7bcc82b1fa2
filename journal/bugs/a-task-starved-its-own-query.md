# An export's task starved its own query on an idle server

**Class:** hang. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** On servers of 64 MiB, a join of 1,200 series took 1 s through the client. With `--in-cluster` every server said that other queries held the memory, and the job failed after 20 to 44 s. `topk` went on for over 200 s.

**Cause.** The task holds 17 of the server's 24.6 MiB, but its operators planned for half of all that. So they neither took more passes nor said that they could never fit, and the driver waited for memory that only it held.

**Fix.** A task's operators get two thirds of what the task and its run leave, if that is less than the usual half. The join now ends. What cannot fit beside the task fails within a second, and names the limit; it may still fit without `--in-cluster`.

**Test.** `TestATaskLeavesItsQueryRoomOrSaysThatThereIsNone` in `internal/dev/e2e/bucket`.
