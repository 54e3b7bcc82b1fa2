# One cut-off server fails a job

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed, and why.**

- Drop all packets between one of two leaves and storage. Each refresh of a stale export failed: a leaf that answers has the last word on its nodes' lineage (`status/lineage.go`), and the client takes the first root's.
- Cut one of two roots off from all nodes, but not from the client. `export --in-cluster` sends every second task through it, and blames the workers. A root is avoided only if it is silent (`fetch/task.go`).
- The same without leaves: the job calls all shards missing. The first root is the only worker, so its own word counts as the second opinion (`driver/reports.go`).
- Cut the first `--server` off from storage. `sluice delete` says "counting failed". It takes `shard_unavailable` as final, for the count and the deletion, and does not use `fetch/spare.go`. [Plain clients](a-partly-cut-off-root-has-the-last-word.md) get the same answer.
- Freeze the disk that takes one leaf's standard error. An in-cluster export and a restore never end. The worker logs before it sends a task's outcome (`task/worker.go`). Its links still answer, and the driver gives the task no limit and no rival.

**Fix.** None was tried. Each should ask another server before it believes one.

**Test.** No test yet.
