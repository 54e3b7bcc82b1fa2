# Beside the last release

**Problem.** Each change had been timed by itself, mostly on a few cores of a busy machine. One run on 32 cores had [exported short series 1.5 to 1.7 times more slowly](few-large-tasks.md#result) than release 94bc2de8, and was never repeated.
So we timed the whole program against that release, and against VictoriaMetrics 1.155.0, the newest that the Go at hand builds. [Performance](../docs/performance.md) has the ranges, and this entry every turn.

Unless a section says otherwise, the machine had 32 virtual AMD EPYC cores and no other work, links had TLS, and each turn had a new seed. Cells list the three turns in order.

## The night

The code is commit cb4f9845. The release's `sluice-bench load` wrote the data for both, so that their segments were equal: 12 million series with `--other-minutes 30`, on 8 shards with 4 leaves. The new code also got its default two workers.
A script ran `sluice export --in-cluster` from a cold page cache, beside the scrub, and read the CPU clocks of all servers and the client. A turn is the median of five exports, of four for the whole day, and of three for the 11 minutes; the first night happens once.
Every trailer equalled the generator's. The generator has none for steps of 15 minutes, so there we compared the two releases' checksums.

| | Release, s | Now, s | Release, CPU-s | Now, CPU-s |
|---|---|---|---|---|
| The first night | 5.42, 5.61, 5.24 | 5.55, 5.17, 4.63 | 59.0, 58.9, 56.8 | 48.2, 44.3, 40.3 |
| A later night | 0.94, 0.90, 0.89 | 0.93, 0.89, 0.82 | 15.2, 15.0, 14.8 | 10.9, 10.1, 9.9 |
| The same, in the next section's runs | 1.09, 0.94, 0.95 | 1.39, 0.83, 0.81 | 17.0, 15.5, 16.0 | 12.5, 9.9, 9.8 |
| The first with `--step 1m` | 1.45, 1.41, 1.48 | 1.20, 1.12, 1.05 | 24.6, 24.8, 25.7 | 14.2, 13.7, 13.1 |
| Later ones | 1.81, 1.91, 1.74 | 1.57, 1.49, 1.46 | 29.6, 30.4, 28.6 | 15.3, 15.5, 14.6 |
| `--step 15m --agg avg` | 1.64, 1.68, 1.57 | 1.50, 1.38, 1.35 | 26.1, 26.5, 24.7 | 13.8, 12.3, 12.1 |
| 11 minutes of all series | 5.47, 5.55, 5.21 | 6.29, 4.88, 4.77 | 121, 121, 119 | 106, 96, 94 |
| A whole day of 600,000 series | 2.16, 2.30, 2.29 | 1.93, 1.72, 1.69 | 42.3, 43.4, 43.3 | 29.6, 28.3, 27.6 |
| Seconds that the turn waited for the host's cores | 20, 24, 7 | 46, 2, 1 | | |

- **The slowdown of short series is gone, but they miss their target** of 0.75 of the release's time. The one turn above 1 lost the most to the host.
- **Less CPU is not less time here.** The raw night keeps only 12 of the 32 cores busy.
- **Later stepped nights are slower than the first,** in both releases. Between them the replicas write their excerpts again, for the new job's borders. We did not find out why that costs time.

## The night beside writes

The code is commit e1fbd834, on such a cluster. Each release's `sluice-bench night --parts beside --rate 200000 --duration 12s` ran first with all 32 cores shared. The cluster was then restarted on eight cores, with the senders, the client and the store on the others.
In the first turn the release waited 310 s for the host's cores and the new code 218, and in the second the release 169. Those sums include the next section's runs. The other turns waited 3 to 24 s.

| | Release, 32 cores | Now | Release, 8 cores | Now |
|---|---|---|---|---|
| The night alone, s | 1.09, 0.94, 0.95 | 1.39, 0.83, 0.81 | 1.79, 1.34, 1.43 | 1.40, 1.21, 1.35 |
| Beside writes | 1.71, 0.95, 1.72 | 1.16, 1.00, 0.93 | 1.83, 1.84, 1.99 | 2.93, 2.43, 1.97 |
| Writes' 99th percentile alone, ms | 20, 21, 23 | 24, 20, 22 | 23, 16, 20 | 19, 17, 20 |
| Beside nights | 92, 111, 100 | 79, 83, 68 | 45, 47, 50 | 30, 35, 29 |
| Queries' median alone, ms | 5.2, 4.4, 5.2 | 6.1, 4.6, 4.6 | 7.4, 6.0, 6.4 | 6.5, 5.8, 6.2 |
| Beside nights | 7.3, 9.9, 7.0 | 7.8, 7.2, 7.4 | 22, 24, 28 | 5.2, 5.6, 5.6 |
| Their 99th percentile alone | 82, 36, 49 | 76, 39, 39 | 73, 69, 74 | 61, 60, 53 |
| Beside nights | 50, 59, 51 | 26, 25, 26 | 93, 54, 86 | 18, 16, 23 |

- **A span has only about 60 queries,** so their 99th percentile is the slowest one. Alone, that is probably the first, on cold links. The ratio of the two means little.
- **Writes suffer more on 32 cores than on 8.** That surprised us, and we do not know the cause. There the senders share the cores with the store and the client, and the night reads the one disk faster.
- **On eight cores the night keeps only half to two thirds of its speed,** and is no faster than the release's. It pays for the small queries, which no longer notice it.

In a rehearsal on a crowded machine, the new code's writes once had a 99th percentile of 28 s beside nights, and 800 requests were sent again. A tree of 2,847 processes was starting there. We kept no logs, and a repeat with the same seed was normal.

## Writes

The code is commit e1fbd834. `sluice-bench send --series 2000000` wrote minute 0 to one shard, and then minutes 2 to 59 at full speed. Sluice was restarted, which seals them. After one more minute came minute 1, which is the late one.
Each phase's CPU includes the merges until the servers were quiet. An export of 2% then had the generator's trailer, and VictoriaMetrics's the right count. Memory is the peak of anonymous pages in the largest node.

| | Release, 2 GiB | Now, 2 GiB | Now, 763 MiB | VictoriaMetrics |
|---|---|---|---|---|
| Live: µs a sample | 2.20, 1.95, 1.89 | 1.97, 1.97, 2.02 | 2.10, 2.27, 2.21 | 5.68, 4.19, 4.23 |
| Millions a second | 2.60, 3.34, 3.58 | 3.59, 3.51, 3.44 | 3.29, 3.03, 3.12 | 3.80, 5.02, 5.30 |
| The longest wait, s | 0.31, 0.20, 0.22 | 0.40, 0.35, 0.38 | 0.29, 0.28, 0.27 | 12.6, 6.4, 5.5 |
| Bytes to disk, a sample and copy | 12.1 | 12.6 | 13.3 | 8.7, 7.6, 8.9 |
| Bytes of memory a series | 780, 774, 792 | 610, 600, 610 | 265, 268, 266 | 2,544, 2,639, 2,549 |
| New: µs a series | 36, 28, 26 | 24, 25, 24 | 22, 24, 23 | 99, 82, 104 |
| The longest wait, s | 1.3, 0.8, 0.8 | 0.8, 0.7, 0.7 | 1.4, 1.6, 1.5 | 2.1, 1.6, 1.1 |
| Late: µs a sample | 8.64, 8.52, 7.98 | 4.15, 3.40, 4.24 | 3.38, 3.61, 3.71 | 4.00, 2.88, 3.06 |
| Millions a second | 0.78, 0.80, 0.86 | 0.75, 0.84, 0.79 | 0.98, 0.91, 0.87 | 5.3, 7.4, 6.3 |
| The longest wait, s | 0.9, 0.8, 0.7 | 1.3, 1.3, 1.3 | 1.1, 1.2, 1.3 | 0.2, 0.1, 0.1 |

Late samples cost half the CPU, but are saved no faster, and the slowest of them waits longer. No night ran beside the small cap. Large shards and batches of hours were not timed again.

## One device

Commit 39da4316 ran `scripts/bench-small-queries --shards 800 --leaves 400 --mids 40 --rate 10000 --clients 64 256`, which has no TLS. We gave it a new seed for each turn.

| | Release | Now |
|---|---|---|
| Cores for the writes alone | 5.6, 5.6, 5.0 | 5.0, 5.0, 4.7 |
| One client's median, ms | 39.2, 40.3, 39.5 | 34.1, 31.7, 31.3 |
| 64 clients, queries a second | 43, 42, 49 | **529, 566,** 615 |
| Their 99th percentile, ms | 1,974, 1,914, 1,708 | 307, 304, 311 |
| 256 clients, queries a second | 47, 44, 48 | 1,049, 1,129, 1,015 |
| Their 99th percentile, ms | 6,099, 6,346, 5,875 | 485, 412, 479 |
| The slowest query for one series, ms: with no fault | 63, 55, 61 | 44, 38, 40 |
| With a frozen storage node of another shard | 143, 151, 146 | 85, 56, 52 |
| With a frozen leaf | 153, 163, 147 | 39, 39, 43 |
| With a frozen mid | 158, 158, 154 | 112, 87, 101 |

With 64 clients, two turns of three miss the target of 600. A busy machine had given about the same, so its load was not the cause. About a third of those queries shared another's computation, and 45% of those of 256 clients.

## Heavy queries

Commit cb4f9845, the release and the peer held [the same day](heavy-promql.md), from one seed, on eight cores of a busy machine. Each query was asked once untimed, and then of each system in turn. The table of the join has 10,000 devices, of which one in 20 moves.

| Seconds | Release | Now | VictoriaMetrics |
|---|---|---|---|
| All | 2.79, 2.80, 2.59 | 0.45, 0.49, 0.44 | 2.87, 2.75, 2.81 |
| Instant | 1.34, 1.39, 1.22 | 0.49, 0.45, 0.41 | 1.36, 1.22, 1.07 |
| Rate | 0.43, 0.40, 0.44 | 0.14, 0.13, 0.13 | 0.40, 0.37, 0.41 |
| Hourly | 0.53, 0.48, 0.49 | 0.09, 0.11, 0.08 | 0.26, 0.25, 0.27 |
| The sum alone | 0.61, 0.56, 0.61 | 0.106, 0.130, 0.116 | 0.52, 0.66, 0.62 |
| The join by `topk` | 4.26, 4.54, 4.12 | 0.570, 0.461, 0.469 | |

## Thirty viewers

Commit cb4f9845 served [the same dashboard](sharing-work-between-viewers.md#identical-queries) from six cores of a busy machine, for 20 s, beside 1,000 written samples a second. Equal requests got equal answers, and one of each panel equalled a fresh computation.

| A panel's median, s | Release, one viewer | Thirty | Now, one viewer | Thirty |
|---|---|---|---|---|
| Load by region | 1.03, 1.13, 0.98 | 10.3, 8.6, 6.3 | 0.86, 0.76, 0.71 | 1.50, 1.30, 1.41 |
| Top feeders | 1.25, 1.22, 1.03 | 8.1, 8.9, 6.5 | 1.18, 0.94, 0.89 | 2.09, 1.87, 1.99 |
| Low voltages | 1.83, 1.97, 1.78 | 19.6, 16.9, 14.6 | 1.61, 1.27, 1.22 | 2.83, 2.45, 2.55 |
| Silent meters, by `unless` | 2.37, 2.44, 2.17 | 54, 40, 42 | **3.60, 2.67, 2.68** | 7.52, 6.78, 7.46 |
| Requests refused | 0 | 128 of 270, 113 of 264, 94 of 264 | 0 | 0 of 540 |

One viewer's last panel is slower than in the release, by a tenth to a half. We did not look into it.
