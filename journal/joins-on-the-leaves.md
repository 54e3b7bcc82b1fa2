# Joins on the leaves

## The problem

A planner summed a year of 15-minute readings by transformer, through a table of assets in which meters move. It took 33 times as long as the sum without the table.
A join sorted both sides by the matching labels, and took every point to one goroutine on the root.

The planner's query was not kept, so I wrote the likeliest one, which is now [in the manual](../docs/promql.md#joins-with-a-table). It took 21 times as long as the sum alone.
I took the join itself for the cause, but with that on the leaves the query still took 14 s. The table has 2,200 samples, but at 35,000 steps it has as many points as the readings, and the root ranked each of them.

## Options

| Option | Verdict |
|---|---|
| Sum the readings by the matching labels first, and join the sums | Not built. A meter is its own match group, so nothing shrinks, and the products would round differently. |
| Each leaf reads the table itself | Not built. It lies on all shards, so 400 leaves would each ask 800 shards, and might see different tables. |
| The merge join, with faster loops | Built, and kept as the fallback. The day's join below takes 1.26 s, or 12 times the sum. |
| **The root computes the table, and sends it down as runs of steps** | Chosen: 0.29 s. |
| The same, with the table sorted by the leaves, whose workers then compute it | 0.30 s. No gain, and a table that is too large would be sorted whole before that shows. |

A leaf cannot find the errors that Prometheus gives for duplicates, since it sees only its own series. So the leaves join only where no such error can be due, and otherwise the merge join runs unchanged.
That the readings cannot collide is known from [the question that a plan asks storage anyway](series-that-come-to-have-the-same-labels.md). That the table has no duplicates is seen while it is built.

An old node refuses the request's new field. Spares would refuse it too, and all would be taken for nodes that fail. So that refusal goes straight up, and the root opens its result again at its cursor, without tables.
A leaf that has no memory for the table is treated in the same way.

Two changes made the table itself cheap. A window computes one value for all the steps whose range has the same samples, and `topk` does not rank a group with one member.
Together they took the root from 12.5 CPU-seconds to 1.1, and the leaves from 7.2 to 4.0, in single runs.

## Figures

Seconds on six cores of a busy AMD EPYC, in three turns. Every answer had the same bytes in both releases.

A year of 2,000 meters, a tenth of which move, on two shards, two leaves and a mid. The queries take each day's peak of the 15-minute sums.

| | 94bc2de8 | Now | Over the sum alone |
|---|---|---|---|
| The sum alone | 0.81, 0.73, 0.68 | 0.76, 0.76, 0.83 | |
| The newest row by `topk` | 15.1, 15.1, 14.9 | 1.94, 1.92, 1.85 | 2.5 |
| The newest row by a join with its own `max` | 9.1, 8.5, 8.9 | 2.57, 2.65, 2.62 | 3.4 |
| Rows that never change | 2.62, 2.22, 2.26 | 1.18, 1.04, 1.06 | 1.4 |

The [day of 200,000 series](heavy-promql.md), and a table of 10,000 devices that has a sample each minute. One device in 20 moves. Each cell is the median, and the peer is VictoriaMetrics 1.155.0.

| Of 40,000 series | 94bc2de8 | Now | Over the sum alone | The peer |
|---|---|---|---|---|
| The sum alone | 0.41 | 0.10 | | 0.56 |
| `group_left` | 1.73 | 0.28 | 2.8 | 2.24 |
| The same, instant, where the sum takes 0.08 | 0.43 | 0.15 | 1.9 | 0.41 |
| `group_right`, of an average of rates whose sum takes 0.14 | 1.78 | 0.33 | 2.4 | 1.82 |
| `ignoring`, under `max` | 1.91 | 0.27 | 2.7 | 2.20 |
| `and on` | 1.08 | 0.13 | 1.3 | 0.84 |
| Each series over its region's sum | 2.03 | 0.19 | 1.8 | 2.40 |
| A "table" of 10,000 noisy series, which is too large | 1.91 | 1.15 | 11 | 2.07 |

In a first run the last row took 4.1 s, when the root could build 128 MiB of a table before it gave up. It now stops as soon as the request could not hold it.

## What it costs, and what stands in the way

- **A table that is given up has been read in vain.** On servers of 64 MiB, a table of 20,000 rows was just too large, and the query took 1.45 s where 94bc2de8 took 1.05. With 8,000 rows it took 0.55 against 0.85.
  Any join that finds two rows at one step pays the same.
- **The table comes first, and one goroutine computes it.** For the day that is about 0.1 s, in which five cores idle. The year's `topk` still takes the root 0.6 s, for the meters that move.
  To reach twice the sum, columns would have to stay runs of steps from the window to the table.
- **A label that `group_left` overwrites keeps the join on the root,** since two readings might differ only in that.
- **Storage cannot filter a leaf's passes by group,** because the group depends on the table.
- It has not run on a fleet. There each of 400 leaves gets the table, however few readings it has.
