# One server's dead link failed an export, or left a sound shard out of it

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** One of four query servers could not reach a sound shard, or lacked the store's authority. `--in-cluster` failed, and so did its retry. With `--allow-partial` it published half of the series, and named the sound shard as missing. From the client the export was complete in 0.4 s.

**Cause.** A worker reads storage itself, with no tier to stand in for it, and the driver took its error for the job's.

**Fix.** A report is [believed once a worker on another machine has made it](../a-second-opinion.md). Sorting the errors cannot work, since a worker cannot tell whose fault one is. A real failure costs at most one more attempt.
The first test of "another machine" passed without the rule, since the order of the workers already alternates between machines.

**Test.** `TestOneWorkersTroubleIsNotTheJobs` and `TestASecondOpinionComesFromAnotherMachine` in `internal/dev/exportsim`.
