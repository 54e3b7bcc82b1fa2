# Tasks kept going through a root that was cut off

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Cut one of two roots off from all nodes, but not from the client. `export --in-cluster` sent every second task through it, and a job of a second took a minute or more. Without leaves, the job called all shards missing.

**Cause.** A root was avoided only if it was silent. This one answered "unreachable", which the driver charged to the worker. Without leaves each root offered only itself, the client kept the first, and that worker's own word counted as the second opinion.

**Fix.** When a poll is overdue or a task is unavailable, the client pings the worker through another root, and then through the task's. If only the other gets an answer, the attempt ends, the worker is not blamed, and that pair is avoided for five minutes. Backups and restores share this.
Avoiding the root as a whole was the first idea. But roots are workers too, and the sound root does not reach the cut-off one either, so both would have been avoided.
If all the workers that a root offers share a machine, the client asks which shards that root misses, and takes the list of the one that misses fewest.

**Test.** `TestTasksKeepAwayFromARootThatDoesNotReachTheirWorkers` in `internal/transfer/driver`, and `TestARootThatMissesShardsDoesNotNameTheWorkers` in `internal/transfer/fetch`.

**Cost.** Each worker loses about 3 s to such a root, once in five minutes. With four workers on one busy machine, a job of 1.5 s took 14 s.
