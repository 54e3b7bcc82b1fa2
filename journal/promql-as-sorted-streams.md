# PromQL as sorted streams

A planner who wanted hourly totals by feeder had to move 72 GB first, and Grafana could not ask at all. Every peer answers PromQL by building the result in memory.
The aim was the whole language under the export's promises: bounded memory, resumption at a cursor, and one checksum whatever fails.

## Whose code computes

Measured beforehand on decoded arrays, in ns of CPU for each input sample:

| | `sum by (rate)`, step 1m | `avg_over_time[1h]`, step 1h | `m * 2` |
|---|---|---|---|
| Prometheus's engine on batches of 16 | 88 | 23 | 82 |
| Thanos's engine, which does not compile with our Prometheus | 67 | 14 | 38 |
| Prometheus's function table on our windows | 45 | 6.7 | 12 for `abs` |
| Plain loops | 13 | 4.9 | 2.7 |

A whole query takes VictoriaMetrics 21 ns, so no outside engine could win. We use Prometheus's parser, its function table for the long tail, and our own kernels for the selector,
the `rate` family and six `_over_time` functions. Its engine is the oracle in tests.

## Three simplifications of the first design

A *cell* is a subtree's partial result for one group of an aggregation. The first design had four operators, and cells that were lists of columns. A large cell went as several records, which a parent had to stage and drop if a spare won.

- **A large cell is cut by time, not by column.** Each record then holds everything about its own steps, and is as atomic as a piece. The cursor already has a time, so nothing is staged.
- **Operators that need every member only sort.** For `quantile`, `topk`, histograms and joins, a record's key is the group, the block and the series' own labels. These are
  ordinary pieces, which mids forward undecoded. `topk` on a leaf is just a filter that drops a point once k other series are higher at that step. A spare filters only among members after the cursor,
  so it sends more candidates than the first leaf would have, and never fewer.
- **`quantile` needs no survey.** If a group's values don't fit, the root keeps the first steps, and asks for that group again.

Operators call each other with columns, in the style of Go's iterators. A first sketch with `Next` methods needed every operator to stop and resume inside its loops,
only to report progress. Now they call `Env.Working`, and one coroutine at the top turns the chain into a `stream.Source`.

## Dropping the name without sorting

`rate(m[5m])` over 30 million series must stream, but dropping `__name__` can change the order: `m{A="1",B="1"}` sorts before `m{A="1"}`, and after it without the name.
All such series sort before one fixed key. A shard looks at its first record. If that lies beyond the key, which is usual, the shard streams. Otherwise it sorts the series before
the key in a table and merges them with the rest.

## More groups than fit

| Way | Cost for a series whose own work is 15 µs | |
|---|---|---|
| Passes over ranges of groups, filtered on the leaf | 4 to 6 µs a pass | Built first, and kept for label functions that are too costly for storage. |
| The same, filtered by storage | 0.4 µs a pass | Chosen: no state but the cursor. A pass starts with no upper border, and finds one as its table fills. Once most of its input lies beyond that border, it reopens the input with the border as a filter. |
| Spilling to disk | 0.1 to 3 µs, once | Query servers have no disks, and a death repeats everything. |
| A shuffle between leaves | 160,000 streams | No single cursor could resume it. |

A full table drops a quarter of its cells and not half, so that a pass ends fuller. The border comes from a sample of 256 positions, since a sort for each drop would have cost more than the pass.

The full tree needs one pass. Four leaves of 64 MiB need about 40 for 4 million groups, and each pass still tests every key, so the cost grows with the square: on a very busy machine,
16 s for 1.5 million groups and 65 s for 4 million, and nearly three times that with a `label_replace` in the test.

The merge waits while any shard refills its table, and shards refill at different borders, so their passes run partly one after another. I tried choosing round borders, so that shards would mostly agree.
It gained nothing that showed (15.5 and 47.8 s against 16.5 and 43.1, one run each on that machine), and is not in. Filling the next table while the last is sent was not tried.

## What was wrong

- At first, the input was reopened after every third time that the table dropped cells. Groups that come in order cause only one drop a pass, so the filter was never sent. The leaf now counts the pieces that it reads in vain.
- The reference first read replica 0 of the generator, and differed from the cluster in three queries of four. Each generated replica has holes on purpose. The cluster was right.
- One random expression in 1,500 differed from Prometheus. Its engine misplaces `@` in a subquery whose first step equals the query's. The test now avoids that start.
- One of Prometheus's cases wants an error from `sum by (__name__) (rate({env="1"}[10m]))`. We don't look for duplicates below an aggregation, but here
  different metrics would be mixed for somebody who asked to keep them apart. So that shape sorts its input on the root first. Later, [a list of names](parameters-that-would-be-ignored.md#series-that-differ-only-in-their-names) came to do so too.

## Speed

Six range queries over a stored day of 100,000 series, on 8 shared and busy CPUs, as VictoriaMetrics 1.79's time over ours (median of three):

| | few groups | many groups | each series | `topk` | ratio | all series | Geometric mean |
|---|---|---|---|---|---|---|---|
| A call for each step | 0.95 | 1.24 | 3.7 | 4.6 | 1.8 | 2.2 | 2.1 |
| Kernels take 256 steps, and `rate` keeps its factor | 1.18 | 1.87 | 7.0 | 8.2 | 2.3 | 2.3 | 2.9 |

I expected decoding to lead. It was a twentieth of the profile; `rate`'s seven divisions were half, and finding each step's samples most of the rest. Among evenly spaced samples the
ranges are now computed and not searched for.

On the full tree, hourly averages by feeder over the nightly 30 million series took 41 s on the leaves, and then 34 s on the root, where the raw export took 47 s (one run, on a busy machine).
The 8 million groups are small, so the lower tiers can hardly combine them, and one goroutine added and encoded them. The root's merge now only cuts batches of whole groups for a pool of workers.
The same pool computes series on a leaf that has cores to spare. The two phases cannot overlap, since no group is known to be whole until every leaf has read everything.

With the pool, on an idle machine, the query takes 1.1 to 1.24 times the raw export; [a later entry](series-that-come-to-have-the-same-labels.md#what-it-costs) has the runs. On a busy one the leaves took 36 s and the root 24.
Summed by vendor, into six groups, the same input took 31 s, so the root's phase is the whole miss. Scattered groups cost no more than ordered ones, since a leaf's table holds all of its groups either way.

## Memory that was not counted

A stream had a fixed share for its operators, however many there were. A hundred nested subqueries held 6.8 MB on a leaf and 9.3 MB on the root, more than they had reserved.
Each operator now counts, on the grid that it really runs on. The shares are generous: the same queries now reserve three to seven times what they hold.
