# Figures of earlier releases

These are the manual's figures up to release 94bc2de8, each of the commit that it names. [Performance](../docs/performance.md) has the current ones.

Figures are from [`sluice-bench`](../docs/benchmark.md) unless a section says otherwise, with every answer checked. They are medians, with the range in brackets. An *aim* is the project's own target, and a miss is **bold**.
The machines are virtual AMD EPYCs with 32 cores and 128 GB, unless a section names others.
One machine's speed varies by a third from hour to hour, so compare only figures that stand side by side.

The first release is commit dc8c9cd, the second a9136c6, and the third 3d8839f. [The first one's figures](first-release-figures.md) include more peers and formats.
**Only the true night is of about the fifth release, cbf88cf3.** What the fixes [of the fourth](what-the-fixes-cost.md) and [since the fifth](../CHANGELOG.md#what-these-fixes-cost) cost was measured on one machine. Unless a section names a commit, *now* and *this release* mean:

| Figures | Code |
|---|---|
| The real night, faults on 4 shards, the crowd of 1,000, and files | Between the third release and commit 4bb6dd0. *Before* in the real night is the third release. |
| The nightly export, small queries, the simulated slow replica, and the store's 400 days | Shortly before the third release |
| All others | The second release, or shortly before it |

*The full tree* is 2,841 processes on one of them:

```sh
FULL='--shards 800 --leaves 400 --mids 40 --synthetic-series 1500000000 --match {plan="p07"}'
```

## The true night

Kestrel's 1.5 billion series lie on 800 shards of three replicas, as live writes leave them just after midnight in Oslo. A day there of 30 million series becomes 82 GB of Parquet, from cold disks, with TLS and default settings.
The other 98% have only an hour of each day, to fit the disks. Storage has 186 virtual machines of 3 cores, the 40 mids and 400 leaves 20 of 8, and the roots and senders 13 of 8.
The store is a sink on each worker's machine. [`sluice-bench`](../docs/benchmark.md) loaded the data, and checked every trailer.

```sh
sluice export --match '{plan="p07"}' --day today --tz Europe/Oslo --out s3://lake/night --in-cluster
```

| | Commit 4a6672e8 | Commit fd531f7c, once | Aim |
|---|---|---|---|
| The first night, once, s | 32.4 | 44.2 | |
| Three later ones, s | 17.4 (16.5 to 18.7) | | 1.3 times plain TCP's 14.8 |
| Read from disks, for 72 GB sent | 93 GB | 1,909 GB | 1.5 times |
| Storage's CPU with its upkeep, ns a sample | **18.8** | 192 | 8 |
| Workers' CPU, ns a sample | **12.7** | 20.2 | 7 |
| Ten nights beside 24 million samples a second, s | 17.8 (16.7 to 19.4) | 38.5 | 1.2 times as long as alone |
| Writes' 99th percentile meanwhile, s; without a night 0.62 | **0.87** (0.76 to 1.09) | 2.6 | 1.3 times |
| One device's hour meanwhile: median, ms; without a night 67 | 188 (172 to 246) | 144 | |
| Its 99th percentile; without a night 136 | **676** (492 to 823) | 437 | 1.3 times |
| A storage machine is destroyed midway; is away; is being replaced, s | 17.7; 19.1; 17.5 | | 15% longer |

The old code's runs and the first night met the scrub that follows a start. [The journal](the-true-night.md) says where the rest goes.

With a fifth of the series and of the workers, [on all 800 shards](a-fifth-of-the-night-on-all-shards.md), the night took 15 to 19 s. With `--step 1m` it took 27 to 30, and eleven minutes of all series 68.
That cluster doubled in 24 minutes under writes, of which the slowest waited **3.3 s**. That is over [the promised 3 s](../docs/growing.md), and [an open bug](bugs/a-row-of-splits-keeps-senders-behind.md).

## The real night

A stored day of 30 million series, 43.2 billion samples, becomes 82 GB of Parquet. The cluster has 800 shards, 400 leaves, 40 mids and 24 roots, with mutual TLS and 2 GiB caps, on 24 virtual machines of 8 cores with a tunnelled network.
The store is a sink on each machine, unless a row names another. [`sluice-bench roofline`](../docs/benchmark.md#a-cluster-on-other-machines) took the figures, in three turns for each side, and checked every trailer.

```sh
sluice export --match '{source="control-room-prometheus-main"}' --day 2026-01-05 --out s3://lake/night --in-cluster
```

| | Now | Before | Floor | Aim |
|---|---|---|---|---|
| From the command to the manifest, s | 11.8 (11.4 to 11.9) | 37.7 (36.0 to 39.1) | 9.7: plain TCP for its bytes | 0.4 of before |
| The first night after a restart, once, s | 14.9 | 40.7 | | |
| On the links, GB | 61 | 80 | 69 without packed heads | |
| Workers' CPU, ns a sample | 13.5 | 26.0 | 4 | 0.57 of before |
| Storage's CPU, ns a sample, with its upkeep | **9.1** (8.9 to 11.1) | 58 | 2.4 | 8 |
| The client's CPU, s | **3.6** | 17 | | 3 |
| Into SeaweedFS 4.18 on 12 more machines of 4 cores, twice, s | 57.6, 58.5 | | 58.1: plain uploads, once | 1.1 times that |

Such machines differ. On a fleet whose links were half as fast again, the night took 10.7 to 12.2 s, and 25 before. On 48 machines it took 8.1 and 8.2 s. [The journal](the-roofline-of-the-night.md) says where the rest goes, and works out a night on full nodes.

**Beside writes** of 12.5 million samples a second, which kept their rate. Waits are those of the median sender, as a multiple of those without an export: 0.51 s, 0.57 s, and 44 ms for the query.

| | Now | Before | Aim where cores are the limit |
|---|---|---|---|
| The night, s | 30.5 (29.0 to 31.0) | 105 (104 to 105) | 0.35 of before |
| Writes' median | 1.1 | 1.4 | 1.5 |
| Their 99th percentile | **1.8** | 3.2 | 1.5 |
| A query for one device, which asks every shard | **2.9** (2.5 to 3.4) | 6.4 | 1.5 |

Beside 25 million samples a second, on 48 machines, one night took 16 s. Writes kept their rate, and those three waits were 1.2, 1.9 and 2.3 times as long. [The cause](a-bound-on-the-bytes-in-flight.md#beside-writes) is the cores that the night takes.

**With a fault** on one machine, against the nights around it. The machines that share its shards then send half as much again, so [the cost depends on their links](a-roll-call-for-a-lost-machine.md#where-the-rest-goes): on the other fleet it was 29%.

| The machine | Longer by, in each run | Aim |
|---|---|---|
| is cut off midway | 1%, 8%, 14% | 15% |
| is destroyed after a quarter | **20%** | 15% |
| stays away | 3%, 4%, **10%**; before, 60% | 8% |
| drops to 100 Mbit/s midway | 13%, 15%, **21%** | 20% |

**Writes alone** were measured on commit 3d8839f, on 37 machines with 188 cores. Eight roots of 2 GiB kept 98.5% of 25 million samples a second, for 54 s. Senders waited 0.58 s at the median, and 2.1 s at the 99th percentile.

At 16 million a second and without an export, one machine at a time had a fault for 20 s, once each. The aim is that no write waits over 3 s.

| The machine is | Cut off | Frozen | Held to 100 disk operations a second | Held to 20 Mbit/s |
|---|---|---|---|---|
| Longest wait, s | 1.6 | 2.5 | 2.6 | **27** |

Two causes fit those 27 s. One is fixed, and [the other](bugs/a-slow-link-beside-a-fence-stops-writes.md) is cut to a few seconds. The run was not repeated.

## The nightly export

`sluice export --format none` reads 30 million generated series of the full tree for a day: 43.2 billion samples, 67 GB on the wire, through one root.
Each run is the first export of a new cluster, on a machine without AVX-512, in three turns with the second release.

| | Now | Second release | Aim |
|---|---|---|---|
| The export, s | **45.6** (45.1 to 47.7) | 42.3 (42.3 to 50.5) | No slower |
| `--plan` for 8 parts, s | 0.12 (0.11 to 0.13) | 0.99 (0.95 to 1.11) | 1 |
| `--plan` for 256 parts, s | 0.17 (0.17 to 0.18) | 1.8 (1.7 to 1.9) | 1 |
| `--estimate` for Parquet, s | 0.84 (0.81 to 0.93) | 0.81 (0.79 to 0.88) | 1 |

On one crowded machine, the upper tiers [no longer come before the storage nodes](exports-yield.md), which take the writes. That probably explains the slower export.

## Small queries

One device's last hour, on the full tree with 200,000 stored series and uneven traffic. Three turns with the second release, at commit 110b65a:

```sh
sluice-bench devices --shards 800 --leaves 400 --mids 40 --shard-by device --stored-series 200000 --minutes 120 --huge-device 1000
```

| | [Sharded by device](../docs/sharding.md) | Second release |
|---|---|---|
| One client's median, ms | 1.7 (1.5 to 1.8) | 25.9 (24.8 to 26.9) |
| 64 clients, queries a second | 5,797 (5,535 to 5,803) | 66 (59 to 69) |

With 8 clients, a query takes 1.84 ms of CPU on 800 shards, and 1.80 on 80.
Without `--shard-by`, a day of ten generated series takes **20.4** ms (18.6 to 22.1), against the first release's 17.8 (15.7 to 25.6); the aim is within 10% (`sluice-bench small $FULL`, three turns).

## Bytes

Bytes a sample on the client's link, keys included, by `sluice export --format none --stats` after an import. The readings are ten days of four columns of UCI's household power data, a day to a series.
*Version 1* is what a client gets that does not ask for [version 2](../docs/formats.md#native). [The journal](real-readings.md) has more public data.

| Data | Bytes | Version 1 |
|---|---|---|
| The readings as decimals | 0.94 | 1.14 |
| Their registers × 0.1, 0.01 or 0.001, as a gateway sends them | 0.94 | 3.45 |
| The same, and then × 40 | 1.05 | 4.19 |
| ETT's transformers, which have errors in their last bits | 1.27 | 5.23 |
| The generated mix | 1.55 | 1.65 |

## Faults

`sluice-bench faults` kills nodes that carry the stream, or stops them for 5 s, while the client reads at full speed. A pause is what the client sees.

On the full tree, a fault every 2 s raised the nightly export from 45.1 s to 46.5 (44.9 to 48.9), or by 3%; the aim is 5%. The longest pause was 149 ms (130 to 201); the aim is 250.
These are three runs on commit 6807480, before the root's work was spread over its cores.

On the default cluster of 4 shards, 400,000 generated series were exported with one fault at a time (`--interval 400ms --hold 350ms`). These are three turns with commit 3d8839f, of about ten faults each; one turn beside writes was cut short.

| | Now | Commit 3d8839f |
|---|---|---|
| The longest pause, ms | 97 (74 to 106) | 100 (80 to 104) |
| The same, beside 110 small writes a second | 90 and 119 | 293 (239 to 297) |
| The export without faults, s | 1.3 (1.2 to 1.4) | 1.4 (1.4 to 1.5) |
| The same, beside 20,000 samples a second and small queries | **3.3** (2.5 to 3.8) | 1.6 (1.5 to 1.8) |
| Those queries' 99th percentile, ms | 14 (12 to 19) | 14 (13 to 18) |

The last three rows are from six turns of `sluice-bench priority --synthetic-series 400000 --match '{source="synthetic"}' --rate 20000 --series 10000 --duration 10s`. Any write then made an export keep to a pace, which [is gone](bulk-work-at-low-priority.md).
With five faults a second, of 1 s each, the longest pause was **413** ms (370 to 465), against 507 (384 to 698).

In the simulation, a replica at half its speed costs an export of 10 s at most 4%, and one at a tenth 6%; the aim is 10% (`go test ./internal/dev/treesim -run SlowDisk -v`).
One that keeps over two thirds of its speed [may be kept](a-replica-at-half-speed.md), and then sets the pace.

## Crowds and memory

200 clients arrive at once on the full tree, and each reads 1 MB/s (`sluice-bench crowd $FULL --clients 200 --duration 4s --probes 40`). Medians of three turns with the first release, on commit e73c56e:

| A query for ten series, ms | Now | First release |
|---|---|---|
| The slowest while they arrive | 266 | 6,309 |
| The median once they all read | 43 | 51 |
| The 99th percentile then | 137 | 186 |

One root of the default cluster admits all of 1,000 clients that read 100 kB/s each, and peaks at 468 MiB (457 to 511). The slowest query for ten series takes 523 ms (420 to 544) while they arrive, and 7 once they all read.
These are three runs on 12 cores (`sluice-bench crowd --synthetic-series 5000000 --clients 1000 --rate 1e5 --duration 4s --probes 40`).

With 64 MiB a node, one very long series, 2 million short ones, large label sets, a stalled reader, broad expressions and a flood of writes each succeed, alone and all together
(`go test -tags long ./internal/dev/e2e/memory -v -full -parallel 2 -timeout 30m`).

## Losing a leader

The longest pause of one writer and of one full-speed export, in ms, for each fault of a shard's leader. The aims are 1,000 at the 99th percentile for writes, and 250 for the export. No write failed.

| The leader is | Faults | Write: median | 99th percentile | Export: median | 99th percentile |
|---|---|---|---|---|---|
| killed, and started again | 100 | 12 | 240 | 10 | 42 |
| frozen | 100 | 558 | 563 | 81 | 85 |
| stopped in good order, and started again | 100 | 11 | 241 | 9 | 16 |
| cut off, with its machine | 19 | 574 | 582 | | 246 |

The first three rows are of commit 333a683, and one shard on a virtual machine of 8 cores (`go test ./internal/dev/e2e/replicas -run - -bench Failover -benchtime 100x`). For the last, on an earlier commit, 12 shards had a replica on each of three
virtual machines, every write touched all shards, and a random machine was cut off for 1.5 s, 27 times; 19 of the cuts took a leader. Its export figure is the longest pause of the run.

## Catching up

| A replica that | Is ready after its start in | Aim |
|---|---|---|
| missed 1,000 samples over 400 days, beside a million series | 0.19 s | 5 s |
| crashed and missed a minute of writes, in a store of 144 million samples | 0.64 s | 5 s |
| has lost that store | 1.2 s, or 117 million samples a second | 100 million |

The first row is one run of `go test ./internal/dev/e2e/replicas -run Scattered -v -full-size` on a busy 32-core machine. The others are medians of three on a virtual machine of 8 cores
(`-run - -bench CatchUp -benchtime 1x -series 100000`).

## Against VictoriaMetrics

A stored day of 500,000 generated series (719 million samples), in 2 shards of 3 replicas, against single-node VictoriaMetrics 1.79's native export. That export is unsorted, not bit-exact and read from one copy,
and its samples are only counted, where Sluice's are all decoded and checked. Servers and clients share 20 CPUs without AVX-512. Medians of five runs:

| Seconds | Sluice | VictoriaMetrics | Times as fast | Aim |
|---|---|---|---|---|
| One request | 0.79 | 1.70 | **2.1** | 3 |
| Nine at once (`--parallel`) | 0.75 | 0.31 | **0.41** | 1.5 |

`--parallel` helps little here, because one request already keeps the CPUs busy. About 40% of that is system calls: each byte passes four sockets, where the peer has one.
It helps when a single root or link is the limit.

```sh
taskset -c 0-19 go run ./cmd/sluice-bench compare --shards 2 --leaves 2 --mids 1 --stored-series 500000 --repeat 3   # and --parallel 10, --format ndjson, --format csv
```

## PromQL

Six range queries over a stored day of 100,000 generated series, against single-node VictoriaMetrics 1.155, with neither's cache, on the same 6 CPUs of a busy machine with AVX-512. Each answer is read as JSON, and Sluice's is checked.
The figures are medians of five turns for both sides. The aims are to be faster in each, and twice as fast in the geometric mean.

```sh
taskset -c 0-5 go run ./cmd/sluice-bench promql --shards 8 --leaves 8 --mids 0 --stored-series 100000 --repeat 5
```

| Query, with shortened names | Step | ms | VictoriaMetrics | Times as fast |
|---|---|---|---|---|
| `sum by (region) (rate(energy[5m]))` | 1m | 103 | 222 | 2.2 (1.7 to 2.4) |
| `sum by (feeder) (avg_over_time(current[1h]))` | 1h | 70 | 136 | 2.0 (1.9 to 2.5) |
| `max_over_time(voltage[15m])` | 15m | 199 | 644 | 3.0 (2.5 to 3.5) |
| `topk(10, avg_over_time(current[15m]))` | 15m | 80 | 822 | 10 (9.4 to 11) |
| `reactive_power / ignoring (plan) active_power` | 5m | 590 | 920 | 1.5 (1.3 to 1.7) |
| `sum by (__name__, region) ({__name__=~"grid_.+"})` | 1m | 337 | 1,584 | 4.7 (3.7 to 5.7) |
| Geometric mean | | | | 3.2 (2.9 to 3.3) |

The journal has more [aggregations](heavy-promql.md) and [joins](joins-on-the-leaves.md), on two shards.

## Dashboards

`sluice-bench grafana --shards 2 --leaves 0 --mids 0 --stored-series 500000 --duration 1s --repeat 3`, on four cores that servers and client share, on a busy machine. One merged day; 30 users who never pause.
The peer is VictoriaMetrics's cluster (its `cluster` branch of 2026-12-23, after 1.159.0; Go 1.27.3), with three copies. Every answer was checked.
Cells are queries a second / p99 ms / CPU ms a query. Ratios are the median (and the worst) of three runs in turn; `overview` is one run.

| Case | Sluice | VictoriaMetrics | Ratio | Beside live writes | Cold: first view, ms | Cold ratio |
|---|---|---|---|---|---|---|
| 25,000 devices | 118 / 329 / 32 | 19 / 1,981 / 204 | 5.7 (5.4) | 16 (9.3) | 58, 44 | **0.66** (0.58) |
| 3,125 feeders | 634 / 67 / 5.6 | 131 / 296 / 29 | 4.6 (4.5) | 10 (9.7) | 53, 23 | **0.65** (0.36) |
| 13 metrics | 6,703 / 10 / 0.46 | 4,990 / 12 / 0.59 | 1.4 (1.3) | 1.9 (1.8) | 14, 11 | **0.75** (0.43) |
| A device's series | 3,870 / 16 / 0.78 | 3,276 / 18 / 0.89 | 1.2 (1.0) | 1.7 (1.6) | 12, 17 | 1.8 (1.3) |
| Instant, one device | 3,658 / 18 / 0.83 | 3,212 / 17 / 0.88 | 1.1 (1.1) | 2.2 (1.9) | 7.5, 16 | 2.3 (1.0) |
| Instant, 25,000 series | 15 / 1,948 / 243 | 1.8 / 16,513 / 1,971 | 8.5 | 6.4 | 52, 212 | 4.1 (3.5) |
| 20 panels, six hours | 847 / 431 / 4.2 | 453 / 766 / 7.5 | 1.7 (1.7) | 2.1 (1.8) | 47, 261 | 5.3 (3.6) |
| **Geometric mean** | | | **2.6** | **3.9** | | **1.6** |
| One region's feeders (not in the mean) | 3,257 / 21 / 0.98 | 504 / 88 / 7.2 | 6.5 (5.8) | 17 (9.1) | 11, 22 | 1.5 (1.4) |

- Live: `--rate 50000`, six times the real rate. Those ranges cross midnight, so the peer reads two days' indexes. Sluice's writes waited 20 to 62 ms at p99 (115 beside `overview`; 412 in the worst run); the peer's, which acknowledges before it stores, 17 to 31.
- Cold: `--cold --seed 9 --stored-series 120000`, on eight cores that were not reserved; Sluice's time, then the peer's.
- The warm day is the one that was tuned on, and was timed a few commits before the last.
- Misses: the three cold lists, and the cold mean. One device's series and instant query lead by little more than the noise: an earlier set of runs had 0.93 and 0.71 as its worst. The single node was not timed again; at the start it was 7 times as fast as Sluice for the instant query.

## Long ranges

`sluice-bench years --shards 2 --leaves 0 --mids 0 --stored-series 2000 --stored-days 365 --seed 8812 --repeat 3`, beside a single VictoriaMetrics 1.159.
Sluice's seven nodes, the peer and the client share four cores of a busy virtual Zen 5. Every answer is checked. Times and ratios are each medians of three runs.

| | Sluice, ms | VictoriaMetrics, ms | Times as fast | Beside 30,000 live samples a second¹ | Cold² |
|---|---|---|---|---|---|
| One series' year, raw | 5.3 | 6.7 | 1.2 | 1.1 | 2.1 |
| Its hourly means | 8.0 | 17 | 2.2 | 1.9 | 3.1 |
| Hourly peaks of 200 series | 219 | 399 | 1.8 | 1.9 | 1.4 |
| Their daily peaks | 172 | 329 | 1.9 | 1.9 | 1.5 |
| Daily peaks of the sum of 50 | 133 | 291 | 2.4 | 2.2 | 2.5 |
| Every feeder's month, hourly | 40 | 59 | 1.5 | 1.5 | 1.6 |
| The hourly peaks again | 0.8 | 2.9 | 3.8 | 2.2 | |
| The whole year, raw | 2,160 | 3,170 | 1.4 | 1.3 | 1.3 |
| Geometric mean | | | 1.84 (1.72 to 2.12) | 1.82 | 1.82 (1.48 to 2.00) |

¹ The worse of two runs. ² 800 series on a virtual disk, after a restart and from an empty page cache; one run of the first row had 0.5. The other columns' files lie in memory (tmpfs).
The first two rows had a larger first window, which gained the second a tenth and has been taken out. A shard's data comes from one core, so with many more cores the peer should gain more than Sluice; that was not measured.

## Backups

`scripts/bench-backup`: a day of 150,000 series on 4 shards, with MinIO on the same machine. Three runs.

| | Seconds | All nodes' CPU, ns a sample |
|---|---|---|
| `backup`, 336 MB | 0.50 to 0.52 | 15 to 16 |
| The night, 413 MB | 0.83 to 0.90 | 39 to 40 |
| `restore`; the aim is 60 ns | 1.3 to 2.3 | **70, 71 and 121** |
| `import` of an export | 6.5 to 6.9 | 156 to 161 |

With a new day, and 1% of the series late on each of the 14 before it, a backup writes 1.16 times that day.

## Stored data

### A full node

One shard takes a whole day of 1.9 million series, a minute at a time: 2.64 billion samples, with 150 bytes of labels and 3% churn. Each replica has a virtual machine of 8 cores, the default cap of 2 GiB and mutual TLS.
Two more machines each run a root and 100 senders. The replicas did not set the rate: the busiest used under three cores on average. The machines' processors differ by a factor of about two.

| | One run | Aim |
|---|---|---|
| Million samples a second, with a follower killed midway | 3.1; 3.7 while both roots were sending | 3 |
| CPU of a replica, with all merges | 0.34 and 0.49 µs a sample on the followers, 0.85 on the leader | 1 |
| Disk writes of a replica, with its log and all merges | 18.3 bytes a sample | 20 |
| Peak resident memory | 1,430 MiB | |
| Ready after `kill -9`, while the writes go on at full speed | 5.2 s | 10 s |

### The night on a full node

[The journal](excerpts.md) has one cold shard's figures, from `sluice-bench night --shards 1 --leaves 1 --mids 0 --secure --series 1875000`.

Over 400 days, with late samples and a replacement each day, a small store writes 5.8 days' worth a day, and its disk peaks at 1.02 times what it holds (`go test ./internal/storage/store -run AYear -v -days 400 -retention 365`).
By calculation a full node writes **6.7**, where the aim is 6. A scan of all 400 days takes **5.3 µs** of CPU for each series and day, against the second release's 1.6.

### Exports

A day of stored series, on one virtual machine of 8 cores. The first release and this one took turns three times; each turn is the median of three or five exports.

```sh
go run ./cmd/sluice-bench export --shards 2 --leaves 2 --mids 1 --format none --repeat 3 --stored-series SERIES FLAGS
```

| Case | Series, flags | Seconds | First release | Storage's CPU, ns a sample | First release |
|---|---|---|---|---|---|
| The whole day | 500,000 | 0.79 (0.72 to 0.97) | 0.89 (0.88 to 1.06) | **2.0** | 1.7 |
| A scattered 2% | `--match '{plan="p07"}'` | **0.059** (0.052 to 0.083) | 0.048 (0.047 to 0.057) | 6.3 | 6.3 |
| The same, with a cold page cache | and `--cold` | 0.11 (0.09 to 0.12) | 0.16 (0.15 to 0.17) | 15 | 19 |
| Written a minute at a time, and read at once | 30,000, `--stored-live` | 0.098 (0.078 to 0.119) | 0.101 (0.097 to 0.110) | **4.4** | 3.5 |

Ten of the 500,000 series (`sluice-bench small`) take 2.6 ms at the median and 4.7 at the 99th percentile, against 2.4 and 5.4. The disk is virtual, and its host may have cached it.

## Files

Parquet has 1.90 bytes a sample of the generated series, and 1.95 of a scattered 2% of them. These are seconds for 3 million of those, 8.4 GB, written, synced and verified,
in three runs on a virtual EPYC with 32 threads and no AVX-512. On a slow disk, [that is the limit](parquet-past-the-page-cache.md).

| `--format none` | Parquet | `--plain-values` | `sluice verify` of the Parquet |
|---|---|---|---|
| 4.3 to 4.5 | 6.1 to 6.5 | 7.6 to 8.3 | 3.2 to 3.9 |

The runs timed `sluice export` and `sluice verify` against `sluice up` of this shape:

```sh
go run ./cmd/sluice-bench export --shards 16 --leaves 8 --mids 2 --synthetic-series 150000000 --match '{plan="p07"}' --repeat 3 --format parquet
```

## Checking a night

`scripts/bench-refresh` on a virtual EPYC with 32 threads: 4 shards and 300,000 written series, warm. These are seconds, medians of three.

| | Export | First check | Later checks |
|---|---|---|---|
| Raw, a day of UTC | 0.97 | 0.07 | 0.02 |
| Raw, a day in Oslo, which cuts every chunk | 1.36 | 0.43 | 0.01 |
| Steps of a minute, in Oslo | 2.90; 3.33 with `--if-changed` | 0.02 | 0.02 |
| 430 nights of 2,000 series, in Oslo | 30.5 | 1.49 | 0.51 |

## Wide writes

[Senders at a fixed rate](../docs/benchmark.md#a-cluster-on-other-machines) write 3 million series through one root of 2 GiB to 800 shards, with TLS, on one machine without AVX-512.
Medians of three turns at commit c916cc3, with the second release in brackets. The aims are half its CPU on the root, 0.7 on all nodes, and a quarter of its memory.

| Million samples a second | Rate kept | Wait, 99th percentile, s | Root's CPU, µs a sample | All nodes' | Root reserves, MB |
|---|---|---|---|---|---|
| 3.125 | 100% (84%) | 0.57 (4.3) | **1.13** (2.10) | **3.4** (4.6) | **401** (996, its cap) |
| 1.55 | 100% (100%) | 0.54 (0.54) | **1.27** (1.70) | **4.8** (5.1) | 116 (490) |

## On separate machines

Each of 8 roots (8 cores) and 8 clients (4 cores) had a machine of its own. 48 shards and 24 leaves, with 1.5 billion generated series, shared 24 more of 4 cores, [deployed as described](../docs/deploying.md#on-several-machines) with mutual TLS.
All were virtual AMD EPYCs on shared hosts. Their network is tunnelled and costs their own CPU; a round trip takes 2 ms or more, and TCP uses BBR.
**Links differed from 150 to 580 MB/s**, so read every ratio here as rough. *Before* is commit dc8c9cd on the same machines.

```sh
sluice topology --shards 48 --leaves 24 --mids 0 --roots 8 --synthetic-series 1500000000 --root-hosts $(echo r{0..7} | tr ' ' ,) --out fleet.json m{0..23}
sluice export --server https://r0:9400 --match '{plan="p07"}' --day 2026-01-05 --plan job.json --parts 32
sluice export --server https://r3:9400 --plan job.json --part 3 --format none --stats
```

### One root and one client

Each pair exported one part of 2 GB, once, two pairs at a time. *Link* is plain TCP on 8 connections. *Relay* is the same, with bytes that the root's machine first receives from others, as a root must.

| Pair | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| MB/s | 150 | 151 | 155 | 233 | 282 | 292 | 313 | 359 |
| Link, MB/s | 154 | 157 | 160 | 246 | 406 | 480 | 492 | 578 |
| Share (the aim is 90%) | 97% | 96% | 97% | 95% | **69%** | **61%** | **64%** | **62%** |
| Relay, MB/s | 139 | 150 | 162 | 220 | 312 | 340 | 340 | 376 |
| Share of that | 108% | 101% | 96% | 106% | 90% | **86%** | 92% | 95% |

On the fast links [the root's machine is the limit](stuck-frames-and-slow-links.md). Through two roots with `--parallel 2`, the last client got 435 and 483 MB/s.

### Eight roots, and faults

Every run is the whole nightly export, 67 GB on the wire, once. The parts' trailers join to that of `sluice reference`; before, each part was checked only against its own trailer. At the median pair's rate, one root would take 260 s.
With 32 parts, each client takes the next when it has finished one. A harmed machine held a leaf and 6 storage nodes, and the first stayed away for the last run.

| Parts | Fault | Seconds | Times one root (the aim is 6.5) | Longest pause, s (the aim is 0.75) |
|---|---|---|---|---|
| 8, before | | 75 | | 1.11 |
| 8 | | 55 | **4.7** | 0.68 |
| 32 | | 42 | **6.2** | **0.94** |
| 32 | A machine destroyed | 41 | **6.3** | 0.60 |
| 32 | A machine cut off | 41 | **6.3** | 0.59 |

The two pauses above 0.75 s were on links of 150 MB/s, with no fault. No client had to ask again from its last record; before, three of the eight did.

Commit f4fd3af ran the full tree on 40 machines of 8 cores, with faster links. One root took 208 s (182 to 276), two 104, four 55, and eight 34 to 53. With 20 ms a round trip between all machines, one root kept 84% of its rate or more.
Exports completed with a machine that was destroyed, could not send, could not receive, lost 1% of its packets, or had 80 Mbit/s. Roots peaked at 378 MiB, and other nodes at 127.

Losses of power are in [the checks' journal](outside-check.md), and [a fleet ten times as large](a-fleet-ten-times-as-large.md) is worked out in the journal.
