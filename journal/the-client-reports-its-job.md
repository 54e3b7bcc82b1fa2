# The client reports its job

With two replicas of a shard dead, the `--in-cluster` night failed, and no counter of exports showed it. Roots counted requests to `/api/v1/export`, and that job makes none.
A failed `--min-samples` was silent too, since every request of that job succeeds. So was a job that never started.

| Option | Verdict |
|---|---|
| Alert on the workers' `export_tasks_total` | Tasks fail in jobs that succeed. A failed survey or guard has no task. |
| Write a file for the node exporter, or use a Pushgateway | It needs another program on the job's machine, and a set-up that we cannot test for the user. |
| Have a root watch the bucket | Servers have no credentials. |
| **The client tells a root how the job has ended** | One small request, to servers that are scraped anyway. |

A report can be lost: the client is killed, or no root answers within 2 s. So counting failures is not enough, and a second alert watches the age of the last success.
That needs to know which job is meant, or any planner's export would hide the missing night. We thought of deriving a name from `--out`, but then one `--day yesterday` by hand would be overdue a day later. So a job that recurs has a `--name`.

A root keeps the time in memory, for 256 names. Prometheus remembers it across restarts and takes the latest of all roots, so no state is replicated.
