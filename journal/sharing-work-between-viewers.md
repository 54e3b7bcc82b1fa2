# Sharing work between viewers

## The problem

Thirty viewers of one dashboard cost thirty times one viewer. On three cores with 2 million generated series, most of their requests got 429, and fleet-wide panels took 15 to 86 s where one viewer waited 0.03 to 5 s.

## Identical queries

| Option | Verdict |
|---|---|
| Join a computation that runs | It may have missed a write that was saved before the viewer asked. |
| Join it, and check afterwards that its input has not changed | Not built. Live samples change the last minute all the time. |
| **Wait for it to end, and share the next** | Always fresh. A viewer waits for one to two computations, so about 1.5 times one viewer's wait is the limit. |

A lone query streams as before. Only a batch's result is held, up to a 64th of the ledger.

Three cores, 2 million generated series, and a trickle of live writes. Each viewer refreshes four fleet-wide panels and two of one feeder every 5 s, for 20 s; the instant panels name no time. Old and new ran side by side on separate cores, three times. Equal requests had to get equal answers, and one of each panel was compared with a fresh computation.

| | Commit b2b2e761 | Now |
|---|---|---|
| A fleet-wide panel's median with one viewer, s | 2.0 to 6.5 | 2.0 to 6.5 |
| With 30 viewers, as a multiple of that: the best panel | 5.8, 8.0, 5.2 | 1.4, 1.7, 1.2 |
| The worst panel | 10.6, 16.4, 8.4 | 1.9, 2.8, 1.4 |
| Fleet-wide panels refused | 65 to 70% | None |
| Panels of one feeder refused | 53 to 58% | None; the slowest took 0.22 s |

The worst panel is above twice, since the quicker panels now run all the time beside it, where one viewer's end early and leave it the cores.

## Instants that differ

When the instant panels named their whole second, nothing of them was shared, and the dashboard took 6 to 11 times as long as one viewer's. Such queries are now computed as the steps of one range, which gave 2.3 to 3.0 times, in one run. If the range fails or warns, each is computed alone, since the cause may lie in another's second.

**Times with milliseconds are still not shared.** They would need steps at arbitrary times, and the windows' kernels assume even ones.

## A range that slides

[Remembered results](remembering-results.md) ended at midnight, since a store knew only which days had changed. It now knows the minutes of the days around now, so a costly range remembers its steps up to two minutes ago, and its entry moves along. With timely samples, the cache's model computes at most 7 of an hour's 60 minutes.

The gain is smaller than that suggests, since most of a short range's cost is for each series. A sum by region of 1 million generated series, in steps of 30 s, was repeated beside live writes on six cores. In three turns, six hours took 0.09 to 0.11 s from the third time on, against 0.16 to 0.23 before. One hour took 0.09 to 0.11 s, against 0.09 to 0.13.

A sample of any series that comes later than that voids the entry, and doubles the margin. So a fleet in which some meter is always hours late gains nothing, and the query then goes unchecked for ten minutes. We did not use tallies here, which only the selected series change: a move would take three of them.

A check wakes every shard. A pruned query must never pay that, so on a large cluster a query's first computation only shows whether it reads few shards.
