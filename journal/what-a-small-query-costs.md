# What a small query costs

## The problem

Finding one device's series took 1.7 ms of CPU, and an instant query for it 1.0. VictoriaMetrics's cluster took 0.7 and 0.76 on the same four cores. Every scan read and checked its trees from their roots: 365 reads for those series.

The floor is one HTTP request and four streams, each with a read and a write at both ends. At about 5 µs for each of those 18 calls, and as much again for waking their goroutines, that is 0.2 ms.

## Where the cache's memory comes from

| Option | Why not |
|---|---|
| The store's own budget | It would shrink the memtables, and bring seals forward. |
| The Elastic pool | Its holders shrink when a claim *waits*. But most claims on a storage node are refused at once, so a full cache would fail queries. An idle node would also show reserved bytes. |
| Weak pointers, like the pools of buffers | A busy node collects several times a second, and would lose all. |
| **A loan** | Built. Its bytes still count as free. The ledger recalls it under its own lock, by dropping one pointer, when a pool takes them. |

The night's scans have ranges of keys, and pass the caches by. Any other scan adds at most 512 pages, and a page that is used once goes before one in steady use.

## How we timed it

Runs in turn differed by a factor of two on our shared machine, and by 40% on a fresh one. So two clusters ran *at once* on the same four cores, one with a change left out.
The noise is then common to both. Each had 2 shards and 50,000 series of a seed and a layout that we had not tuned on: a day in five segments. All answers were checked.

| Change | Case | CPU for a query, in ms, without and with it; three pairs | Gain |
|---|---|---|---|
| Cached pages | `series` | 1.15, 0.84; 1.18, 0.86; 1.15, 0.84 | 27% |
| | `instant` | 1.05, 1.01; 0.99, 0.92; 0.86, 0.77 | 7% |
| [Gaps in rows](lists-that-remember-their-evidence.md) | `series` | 1.02, 0.86; 0.97, 0.88; 1.08, 0.89 | 16% |
| A selector's matches in each table file | `series` | 0.93, 0.89; 0.84, 0.82; 0.88, 0.83 | 5% |
| | `instant` | 0.84, 0.89; 0.92, 0.88; 0.85, 0.85 | None |
| A ballast of 32 MiB on the root | `instant` | 1.16, 0.95; 1.24, 0.97; 1.15, 0.90 | 22% |
| A stream's only frame leaves with its end | `instant` | 0.91, 0.98; 1.06, 0.97; 1.04, 0.98 | 6%, unsure |
| Stacks grow once | `instant` | 0.97, 0.89; 1.10, 1.01; 1.00, 1.04 | 8%, unsure |
| Workers' buffers are reused | `panels` | 4.96, 4.70; 5.13, 4.82; 5.54, 5.03 | 6% |
| No gzip below 8 KiB, and a buffer under it | `series` | 0.76, 0.75; 0.77, 0.74; 0.84, 0.75 | 4% |
| | `panels` | 4.47, 4.47; 4.65, 4.67; 4.65, 4.50 | None |

Matches save a visit to each group of postings, and those shards had one or two. With 500,000 series, in turn, `series` took 1.02, 1.19 and 1.68 ms without them, and 1.01, 1.01 and 1.31 with.
There, all changes together took `series` from 1.58, 1.83 and 2.16 ms to those figures, and `instant` from 1.23, 1.41 and 1.72 to 0.95, 0.94 and 1.18.

We had [once found](collector-at-its-default-pace.md) that a ballast saves nothing. But an instant query makes about 60 KB of garbage, and each collection also empties the weak pools and shrinks the handlers' stacks.
The objection was the memory of 2,400 storage nodes, so only roots have one, of a 64th of their memory and none below 256 MiB.

## Where the rest goes

The profile is flat: no function has 3%. An instant query's CPU is about half on the root, and a fifth of all is in the kernel. On storage nodes, scheduling and allocating each take a sixth, and decoding the request 8%.

- **Fewer streams.** Two replicas of each shard must answer. [`--shard-by`](small-queries-ask-few-shards.md) halves the streams here, and is the only way that grows with the cluster.
- **A hand-written codec for requests** would save about 6%, but each field would be declared three times. Not built.
- **Always the same two replicas** would batch better on one machine, and waste a third of a real cluster. Not built.
- **The cache began as a `sync.Map`,** which took 13% of a storage node's CPU in cache misses. It now has plain buckets. That, and a root that does not decode its own stage, were not timed apart.

## What it costs elsewhere

The night of 800,000 series on one shard, on a fresh machine of 32 cores, three times in turn with all these changes switched off and on. Medians and ranges, in seconds:

| | Off | On |
|---|---|---|
| The first night | 0.74 (0.67 to 0.77) | 0.77 (0.74 to 0.78) |
| A later night | 0.25 (0.21 to 0.25) | 0.25 (0.25 to 0.26) |
| The same through the root, which uses the caches | 0.14 (0.14 to 0.14) | 0.14 (0.14 to 0.14) |
| Writing the files, now with gaps in their rows | 5.2 (4.9 to 5.8) | 5.2 (5.1 to 5.3) |

With every node capped at 64 MiB, 150,000 series and twelve users, no node was killed, and storage nodes ended with 25 to 29 MiB of anonymous memory. Lists are parked there, so the 7,500 devices take 280 ms of CPU.
