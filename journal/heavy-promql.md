# Heavy PromQL

## The problem

Four heavy queries ran at 0.5 to 1.0 times the speed of VictoriaMetrics on an Ice Lake machine. The largest kept only three of six cores busy.

| Name | Query | Step | Series |
|---|---|---|---|
| All | `sum by (__name__) ({plan!=""})` | 1m | 200,000 |
| Instant | The same, at noon | | 200,000 |
| Rate | `sum by (region) (rate(grid_energy_watthours_total[5m]))` | 1m | 30,000 |
| Hourly | `sum by (feeder) (avg_over_time(grid_current_amperes[1h]))` | 1h | 40,000 |

All figures here are for one warm, merged day from `sluice-bench send --backfill --series 200000 --churn 0`, on two shards without leaves or mids, so that the root does a leaf's job.
Servers and client share six virtual cores of a busy AMD EPYC with AVX-512. The peer is single-node VictoriaMetrics 1.155.0 with its cache off, the newest that the Go at hand builds.
No answer came from Sluice's own cache. Every answer had the same bytes as that of 94bc2de8.

## Where the time went

Seconds for 94bc2de8, and for this change. CPU is that of the median run. The limit is explained below.

| | Wall, before | Root's CPU | Storage's CPU | Cores busy | Wall, after | Root's CPU | Storage's CPU | Cores busy | Limit |
|---|---|---|---|---|---|---|---|---|---|
| All | 2.03, 2.06, 2.06 | 2.71 | 3.54 | 3.0 | 0.45, 0.42, 0.41 | 1.48 | 0.71 | 5.2 | 0.16 |
| Instant | 0.93, 0.89, 0.99 | 0.51 | 1.89 | 2.6 | 0.33, 0.36, 0.37 | 0.44 | 1.09 | 4.2 | 0.07 |
| Rate | 0.40, 0.36, 0.37 | 1.02 | 0.59 | 4.4 | 0.14, 0.14, 0.16 | 0.54 | 0.10 | 4.6 | 0.02 |
| Hourly | 0.39, 0.40, 0.40 | 0.40 | 0.72 | 2.8 | 0.10, 0.10, 0.10 | 0.29 | 0.12 | 4.1 | 0.03 |

I expected decoding to lead. The profiles showed three other things:

- **Storage encoded every chunk again.** A day's last step is at 23:59:00, so the range cut off the last sample of most series. Both replicas then read and decoded the chunk, and one encoded it.
- **One goroutine did all additions,** on values that another core had just written.
- **The shards were read in turn,** so two replicas worked while two waited.

The limit counts only what this design cannot avoid, spread evenly over six cores. Each stored byte (1.6 a sample) is read, checked and sent over loopback, at about 1 ns. Each sample is decoded and checked, at 1.1 ns, and added exactly, at 0.7.
Those are the costs of the system calls and the vector loops in the last profile of All. An instant query must still read and check each series' chunk on two replicas, at about 1 µs each.

## What each change gains

Each column leaves one change out of the final code. A cell is the middle of three turns, each the median of three runs, in seconds. Differences under 15% are noise.

| | With all | Whole chunks | Subtotals | Shards side by side | Paths for regular samples | AVX-512 loops |
|---|---|---|---|---|---|---|
| All | 0.41 | **0.86** | **0.68** | 0.50 | 0.44 | 0.43 |
| Instant | 0.36 | 0.37 | 0.37 | **0.63** | 0.34 | 0.36 |
| Rate | 0.13 | **0.19** | 0.16 | 0.14 | **0.18** | 0.15 |
| Hourly | 0.09 | **0.18** | 0.10 | 0.11 | 0.10 | 0.08 |

- **Whole chunks.** If an end of the range lies within a quarter of its length from midnight, the leaf reads up to there, and drops the surplus after decoding.
  Letting storage send any chunk whole was ruled out: two replicas cut their chunks differently, so their digests would differ.
  One cost is that a warning about an override can now appear for a range that begins up to a day after it.
- **Subtotals.** Each worker keeps up to 2 MiB of partial sums over its batches.
- **Batches of twice the size, collected in any order,** took All from 0.58 to 0.48, and Rate from 0.19 to 0.16. A trace showed the stream waiting for the oldest batch for most of its time, and hardly ever for storage.
- **The AVX-512 loops** were a wrong guess for sums, which seem to wait for the cache and not for the adders. They stay for `min`, `max`, `count` and the operators:
  `max by (vendor)` went from 0.84 CPU-seconds on the root to 0.46, and a counted comparison from 0.79 to 0.37, in single runs. A processor without AVX-512 has plain loops for those.

## Beside VictoriaMetrics

Three runs each, in turn. The ratios are of the medians. The rows from the fifth on were not tuned on, but for the two marked.

| Query | 94bc2de8 | Now | VictoriaMetrics | Times as fast |
|---|---|---|---|---|
| All | 2.06 | 0.42 | 3.02, 2.88, 2.88 | 6.8 |
| Instant | 0.93 | 0.36 | 1.18, 1.14, 1.22 | 3.2 |
| Rate | 0.37 | 0.14 | 0.44, 0.46, 0.47 | 3.2 |
| Hourly | 0.40 | 0.10 | 0.30, 0.32, 0.31 | 3.2 |
| All, from 09:17 to 15:17, which cuts every chunk | 1.25 | 0.47 | 1.60 | 3.4 |
| `max by (vendor)`, tuned on | 0.40 | 0.09 | 0.55 | 6.2 |
| `count by (region) (volts > 230)`, tuned on | 0.34 | 0.08 | 1.83 | 23 |
| `avg by (plan)`, step 5m | 0.32 | 0.07 | 0.28 | 4.0 |
| `stddev by (region)`, step 5m | 0.57 | 0.18 | 0.42 | 2.4 |
| `topk(5, max_over_time(…[1h]))` | 0.38 | 0.09 | 0.60 | 6.8 |
| `sum by (vendor) (increase(…[1h]))`, step 15m | 0.32 | 0.08 | 0.20 | 2.5 |
| `quantile by (region)`, step 5m | 0.73 | 0.55 | 0.43 | **0.8** |

On this processor 94bc2de8 was already at 0.8 to 1.4, so a part of the distance from 0.5 to 1.0 is the machine's or the peer's version.
With 8 shards and 8 leaves on those six cores, and half the series, [the ratios are lower](figures-of-earlier-releases.md#promql): 2.2 for Rate, and 2.0 for Hourly.
The data has no day before, whose last chunks Rate and Hourly would still cut.

## What stands in the way

- **Instant queries cost storage 2.7 µs a series on each of two replicas.** Nearly half of that cuts two hours, which the check of the look-back needs, out of a day's chunk. Four scans cannot fill six cores either.
  The next step would be a check that reads only a sample of the series.
- **The root's share did not fall in this shape, but rose from 43% to 67% of All,** since it is the only query server there. With leaves it is under 2% of a sum, and was so before.
  Computing on storage would remove the transfer. It was not built: the witness confirms samples, so each difference between replicas would need the present path as well.
- **Rates of jittered series** find each step's samples one by one. A fifth of the series then take more of the kernel's time than all the others.
- **`quantile`** still takes every point to one goroutine on the root.
