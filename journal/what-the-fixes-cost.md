# What the fixes cost

The [bugs](bugs/README.md) that were fixed after commit 3d8839f added work to the paths of exports and writes. Each piece is small: a lock for each batch on a link, 16 bytes in the reply to a write,
two pointers compared for each record of a scan, and a new matcher for regular expressions. They were timed together with the [bound on the bytes in flight](a-bound-on-the-bytes-in-flight.md), and not one by one.

Both commits ran in turn, four times each, on an otherwise idle virtual machine with 32 cores of an AMD EPYC. Its host had other tenants, which is most of the spread. A cell has one figure for each turn.

| `sluice-bench` | 3d8839f | With the fixes |
|---|---|---|
| `export` of 2 million generated series, 12 shards, median of 3, s | 3.83, 3.41, 3.76, 3.66 | 3.49, 3.96, 3.78, 3.48 |
| `export` of 100,000 stored series, 2 shards, median of 5, s | 0.21, 0.23, 0.21, 0.21 | 0.20, 0.22, 0.22, 0.21 |
| The first of those five, s | 0.62, 0.60, 0.58, 0.58 | **1.07, 1.07, 1.06, 1.06** |
| `export` of 47,500 of 200,000 stored series by two patterns, median of 9, s | 0.105, 0.112, 0.109, 0.105 | 0.096, 0.114, 0.103, 0.113 |
| The first four of those nine together, s | 0.83, 0.87, 0.83, 0.82 | 0.81, 0.83, 0.83, 0.83 |
| `small`, median, ms | 3.0, 2.9, 3.2, 3.1 | 2.8, 3.3, 2.7, 3.1 |
| `small`, 99th percentile, ms | 6.1, 6.0, 7.9, 6.5 | 6.5, 6.5, 5.5, 6.2 |
| `write`, 40 live minutes, 2 shards, million samples a second | 2.10, 2.26, 2.23, 2.44 | 2.66, 2.27, 2.52, 2.34 |

Only one row differs by more than the spread. That export begins just after the data was written, so it probably still yields to those writes; the cause was not traced.
[Beside light writes](bugs/small-queries-wait-behind-an-exports-bursts.md) an export takes twice as long as it did.

An earlier series of three turns took the median of only five exports by patterns, and gave 0.15 to 0.16 s against 0.10 to 0.11. That looked like a slower matcher. It was the same slow start: with nine exports the medians agree.

## The later fixes

Shares for the calls of writes, the [third replica's vote](asking-the-third-replica.md), and the cutoffs, zones and overrides that now travel in streams were timed together in the same way, against commit 6396ab5, which is the right column above.

| `sluice-bench` | 6396ab5 | 6c88dfb |
|---|---|---|
| `export` of 2 million generated series, 12 shards, median of 3, s | 3.35, 3.21, 3.21, 3.13 | 3.23, 3.25, 3.12, 3.09 |
| `export` of 100,000 stored series, 2 shards, median of 5, s | 0.21, 0.20, 0.20, 0.18 | 0.19, 0.19, 0.19, 0.18 |
| The first of those five, s | 1.08, 1.07, 1.06, 1.05 | 1.07, 1.06, 1.05, 1.06 |
| `small`, median, ms | 2.7, 2.7, 2.6, 2.7 | 2.8, 2.4, 2.4, 2.5 |
| `small`, 99th percentile, ms | 5.9, 5.9, 6.8, 5.8 | 5.8, 5.4, 5.1, 5.5 |
| `write`, 40 live minutes, 2 shards, million samples a second | 2.33, 2.65, 2.70, 2.72 | 2.53, 2.79, 2.87, 2.78 |
| The same with `--export` | 2.19, 2.23, 2.12, 2.24 | 2.14, 2.14, 2.29, 2.14 |

No row is worse by more than the spread. None of them exports samples while they are being written, where the vote does cost.

## The fixes to overrides, partial exports and the ledger's queue

These add a comparison to each message between replicas, a pass over the waiters to each admission, and a wrapper around a plan's first reads. They were timed together in the same way.
The runs' own durations were not kept, so the first row is that of all three scenarios with their clusters' starts.

| `sluice-bench` | 6c88dfb | ac9337b |
|---|---|---|
| All of the following, s | 32.6, 28.0, 28.0, 29.1 | 28.5, 28.3, 28.9, 27.4 |
| `export` of 2 million generated series, 12 shards, median of 3, CPU seconds of storage | 43.9, 41.5, 42.7, 43.6 | 43.1, 42.6, 43.0, 41.4 |
| The same, of the leaves | 11.0, 10.7, 10.9, 11.3 | 10.7, 10.7, 11.0, 10.7 |
| `small`, median, ms | 2.9, 2.4, 2.7, 2.6 | 2.6, 2.6, 2.6, 2.7 |
| `small`, 99th percentile, ms | 6.0, 5.4, 5.7, 5.7 | 5.5, 6.1, 5.3, 5.9 |
| `write`, 40 live minutes, 2 shards, CPU seconds of storage | 30.5, 25.5, 25.5, 27.1 | 25.9, 26.8, 27.1, 24.3 |
| Its first minute, million new series a second | 0.27, 0.48, 0.49, 0.45 | 0.48, 0.48, 0.44, 0.50 |

No row differs by more than the spread.

## The record of conflicts, and room for writers

Each applied entry now asks whether it has refusals to leave out, and a large body's admission counts the other bodies. Three turns each, in the same way. No scenario has a conflict or a full server.

| `sluice-bench` | e28d2db | f046f6e |
|---|---|---|
| `export` of 2 million generated series, 12 shards, median of 3, s | 3.47, 3.85, 3.55 | 3.61, 3.63, 3.73 |
| `small`, median, ms | 3.2, 3.0, 2.9 | 3.1, 3.1, 3.2 |
| `small`, 99th percentile, ms | 6.7, 6.1, 5.8 | 6.5, 6.6, 7.0 |
| `write`, 40 live minutes, 2 shards, million samples a second | 2.09, 2.27, 2.28 | 2.28, 2.35, 2.35 |

The ranges overlap in every row, though the 99th percentile is higher in two turns of three. [A write with a conflict](bugs/an-override-of-damage-saves-refused-values.md) does cost.

Nothing was run on a fleet again, nor was the comparison of six PromQL queries. What the fixes cost in availability is in the [changelog](../CHANGELOG.md#what-the-fixes-cost).

## The fixes after the fifth release

All fixes from cbf88cf3 to ca1f2e87 were timed together, in three turns each and in the same way. The shapes are small, and each run takes seconds.

| `sluice-bench` | cbf88cf3 | ca1f2e87 |
|---|---|---|
| `night` of 2% of 200,000 series, 1 shard, the first, s | 0.50, 0.55, 0.51 | 0.53, 0.50, 0.51 |
| A later one, median of 3, s | 0.143, 0.153, 0.155 | 0.147, 0.170, 0.175 |
| `live`, 20 minutes of 500,000 series, 2 shards, million samples a second | 4.91, 4.58, 4.62 | 4.63, 4.31, 4.60 |
| Its CPU seconds of storage | 9.4, 9.0, 9.4 | **9.7, 9.9, 9.6** |
| Its CPU seconds of the root | 7.0, 6.9, 7.1 | **7.2, 7.4, 7.3** |
| A lone write, median, ms | 3.83, 3.74, 3.74 | **4.00, 3.93, 4.04** |
| `small`, 100,000 generated series, median, ms | 2.7, 3.0, 2.8 | 2.4, 2.7, 2.7 |
| `small`, 99th percentile, ms | 5.7, 6.1, 6.2 | 5.2, 5.1, 5.4 |

Writes take about 4% more processor time, and a lone one 0.25 ms longer. The senders' time rose by 3% too, so some of that may be the host.
The later night's median is 11% longer, but the ranges overlap. None of this was traced. No scenario has a fault, and the [changelog](../CHANGELOG.md#what-these-fixes-cost) has those costs.
