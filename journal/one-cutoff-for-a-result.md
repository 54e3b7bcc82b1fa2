# One retention cutoff for a result

Each shard has its own cutoff, and moves it at midnight, by its replicas' clocks. A result takes many reads: one for each shard, selector, pass, range of keys and resumed run. If they begin at different cutoffs, some series count a day that others lack, and no point's time shows it.

| Option | Why not |
|---|---|
| Each shard reads from its own cutoff | Nothing would fail, but around midnight series would have different days. Leaves of the last release would refuse the request, and so fail every query that reaches before the cutoff during an upgrade. |
| Fail whenever two cutoffs differ | Dashboards would fail every midnight, and for as long as a shard has no leader. |
| Start again whenever the cutoff moves | A pipe, the Go client and a dashboard cannot. They would fail at midnight, even where nothing had expired. |
| Work the cutoff out on the root | Its clock and setting may be wrong. |

**Chosen.** A result takes the latest cutoff that its reads meet, and keeps it.

- A shard that is at most a day behind is cut to it. One that is further behind fails the result, if it has selected samples in the skipped time (`internal/query/cutoffs.go`).
- A shard that moves ahead still has the day, since [every step only hides at first](bugs/a-small-step-of-retention-is-final-at-once.md). Reads ask for it with `Grace` (`internal/query/retained.go`). They set that only after a refusal, so nodes of the last release meet the field only where the result would otherwise be wrong.
- With `--shard-by`, selectors read different shards, so the root [probes them all first](bugs/the-order-of-selectors-chose-the-cutoff.md).
- A result of several requests gets its cutoff first, from `/api/v1/export/cutoff`. So the check runs once, and not in each of a thousand tasks.

Raw exports of all time still follow the cutoff, and start again if they have read a day that then expired. Their samples show that exactly, with nodes of any release. Remote read fails in that case.

**Checked** on real processes, with 2 shards under 3 leaves and a mid, and 3,000 series of three days of minutes. The retention went from 4 days to 3 during an `--in-cluster` export of a query over 9 days. Its checksum was that of an export before the change. With storage nodes of the last release, it started again, and its manifest had the new cutoff.

## Checking first

A client used to check at the end of an export that no shard keeps what it had skipped, and again if a shard had been away when it asked for the cutoff. A shard that died just before could be neither believed nor named, so [a partial export failed](bugs/a-partial-export-fails-at-its-last-check.md). A pipe also had all its samples by then.

| Option | |
|---|---|
| Each shard states its cutoff when its stream opens, or checks the request's against its own samples | The right end, and all probes could go with it. But a node of fd531f7c states a cutoff only by refusing, passes on no statement, and refuses a request with a new field. Beside such nodes, every listing or query that reaches expired time would fail, or the probes would stay as a second way. It waits until that release need not run beside this one. |
| The root checks as each stream of an export opens | A thousand tasks would each check, and a root of fd531f7c would ignore the request. |
| **The client checks before it reads from a cutoff, and leaves out the shards that miss the check** | Chosen. It asks only what fd531f7c answers. |

An export with steps checks when it asks for its cutoff. One of raw samples checks whenever a shard's refusal makes it follow one. The provisional cutoff, its short wait and the last check are gone.

The question now waits all of `shard_wait`, and the export does not wait for those shards again. It waits twice only if a dead shard comes before all those that name a cutoff. A shard that returns later stays missing, where it used to deliver.
