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

Nothing was run on a fleet again, nor was the comparison of six PromQL queries. What the fixes cost in availability is in the [changelog](../CHANGELOG.md#what-the-fixes-cost).
