# The first release in figures

These are the figures of commit 11cf906, whose code is that of the first release, dc8c9cd. [Performance](../docs/performance.md) has the current ones.
Several were not taken again: Thanos, the text formats, remote read, crowds of 50 and of thousands, and the peaks of memory. The log, the store and the codec have all changed since.

The machines were virtual AMD EPYCs with 32 cores: a Zen 5, or *the older machine*. `$FULL` is the full tree. Misses are **bold**.

## The nightly export

`sluice-bench export $FULL` reads 30 million series for a day: 43.2 billion samples, 72 GB on the wire, through one root, with `--format none`.
The yardstick is a bare model of the same data path, with no selectors, spares, ledger or caps. The two took turns, three times.

| | Sluice | Bare model | Ratio | Aim |
|---|---|---|---|---|
| Seconds | 32.8 (31.3 to 33.2) | 57.1 (55.9 to 58.2) | 0.57 | 1.1 or less |
| Seconds for noise, about 280 GB | 94.5 (91.3 to 95.7) | 167 (163 to 171) | 0.57 | 1.1 or less |
| First series, seconds | 0.04 to 0.08 | | | 1 |
| Cores busy | 25.6 | 20.5 | | |
| ns of CPU a sample: storage | 9.5 | 17.4 | | |
| Leaves, mids, root, client | 2.4, 1.6, 2.3, 3.4 | 2.4, 1.6, 1.4, 4.3 | | |
| Those four together | 9.7 (9.3 to 9.9) | 9.6 | | 11 |
| The same for noise, which has four times the bytes | **28.8** (28.6 to 29.0) | | | 11 |

Here the root's one merging goroutine [is the limit](quiet-sockets-and-bursts.md#the-next-limit-is-the-roots-merge). On the older machine the cores are, and it took turns with the [baseline commit](baseline.md):

| | Now | Baseline | Ratio |
|---|---|---|---|
| Seconds | 46.7 (44.2 to 46.8) | 58.9 (52.9 to 65.1) | 0.79 |
| ns a sample in the query tiers and the client (the aim is 11) | **14.3** (13.7 to 14.4) | 18.6 (17.2 to 20.7) | 0.77 |
| Peak MiB: storage, leaf, mid, root | 8, 9, 26, 255 | 11, 27, 136, 495 | |

On the full tree, a day of ten series takes 14 ms, and 18 ms at the 99th percentile. The idle cluster uses 0.38 cores (`sluice-bench small $FULL`).

## Faults

`sluice-bench faults` kills nodes that carry the stream, or stops them for 5 s, while the client reads at full speed. Faults overlap. A pause is what the client sees, in ms; the aim is 250 at the 99th percentile, and 1,000 for a root.
With a fault every 2 s, the aim for the time is +10%.

| Tree | Role | Faults | One every | Median pause | Longest | Time, against no faults |
|---|---|---|---|---|---|---|
| Full | any below the root | 31 | 2 s | 42 | 89 | 0% |
| Full | mid | 32 | 2 s | 87 | 92 | +1% |
| 4 shards | storage | 58 | 0.4 s or more | 115 | 125 | +15% |
| 4 shards | leaf | 60 | 0.4 s or more | 81 | 125 | +8% |
| 4 shards, 4 mids | mid | 51 | 0.4 s or more | 89 | 167 | +3% |
| 4 shards, 2 roots | root, killed | 52 | 0.7 s | 8 | 19 | −4% |

A frozen root is left within 0.5 s (20 faults on an earlier commit, `go test ./internal/dev/e2e/exports -run RootFailover -v -root-faults 20`).

- A replica at a tenth of its speed costs a 7 s export −1 to 3%, in three pairs of runs on the older machine; the aim is 10% (`--fault slow`).
- Without faults, the full tree makes 130 to 190 needless switches in an export, among its 2,040 streams.
- 10,000 cancellations leave no byte, goroutine or descriptor behind, and the slowest release takes 129 ms (`sluice-bench cancel`).

## Crowds and memory

`sluice-bench crowd $FULL`, with clients that each read 1 MB/s; one run each. None was refused. Latencies are 99th percentiles in ms, idle and then beside the crowd; the aim is at most twice.

| Clients | Format | Slowest client, MB/s | Ten series | A write | A full-speed export (aim: +15%) | Root's peak, MiB |
|---|---|---|---|---|---|---|
| 50 | `native` | 1.00 | 20, 27 | 17, 21 | +1% | 408 |
| 50 | `ndjson` | 1.00 | 24, 22 | 21, 20 | +4% | 457 |
| 200 | `native` | 1.00 | 20, **49** | 18, 35 | | 713 |
| The same, for 60 s and not 15 | `native` | 1.00 | 24, **63** | 18, **45** | | 862 |
| 200 | `ndjson` | 1.00 | 21, 26 | 18, 20 | | 565 |

- Just before that commit, the export beside 50 `native` clients cost −1% in one run and **+56%** in another. In the latter it took 39 s, and alone an unusual 25; the machine's own speed probably changed in between.
- The rates and latencies begin 3 s after a crowd has arrived at once. The last of 50 clients starts after 1 s, and of 200 after 5 to 6. In those first seconds a write takes up to 0.25 s, and a small query up to 2.8 s.
- 1,000 clients on one 2 GiB root, with 40 mids, leaves and shards, each get 1.00 MB/s. The root peaks at 1,027 MiB. A small query beside them takes 467 ms at the 99th percentile, and a write 106.
- Of 10,000 clients at once, that root serves 1,274 and refuses the rest with 429. It peaks at 1,509 MiB, and a small query can wait for seconds or be refused.
- With 64 MiB a node, one very long series, 2 million short ones, large label sets, a stalled reader, broad expressions and a flood of writes each succeed, alone and all together.
  No node passes 48 MiB (`go test ./internal/dev/e2e/memory -v -full -parallel 2 -timeout 30m`).

An export ten times as large takes 8.6 to 10 times as long. Its peaks should stay within 10%. In MiB, each on a new cluster; the 4 shards are medians of three runs on the older machine:

| Tree | Series | Storage | Leaf | Mid | Root |
|---|---|---|---|---|---|
| Full | 3 million | 6.7 | 8.8 | 24.3 | 262 |
| | 30 million | **7.7** (+15%) | 9.1 (+3%) | 26.0 (+7%) | 252 (−4%) |
| 4 shards | 2 million | 8.4 | 16.9 | 21.6 | 31.9 |
| | 20 million | **9.3** (+11%) | 18.1 (+7%) | **23.8** (+10%) | 34.1 (+7%) |

The misses are 1 or 2 MiB of garbage and sockets' buffers, which [come with time and not with size](flat-memory.md): ten exports of a million series in a row peak as high as one of ten million, or higher.

## Against other systems

![Export rates of Sluice, VictoriaMetrics, Thanos and Prometheus](against-others.png)

One request is 2.8 times as fast as single-node VictoriaMetrics' native export, which is unsorted, not bit-exact, and read from one copy. With both split into ten requests, Sluice is only a tenth faster.

The data is a day of 500,000 series (719 million samples) with the generator's mix of values, sent by remote write from a separate program. Sluice has 2 shards of 3 replicas
behind 2 leaves, a mid and a root. Servers and client share 20 CPUs of the otherwise idle machine, on loopback, with the data in the page cache. The clients decode and check
every sample, and Sluice's times include starting `sluice export`. The two sides took turns three times, after a run each to warm up.

Rates here and below are million samples a second: the median, with the worst and best runs. *Earlier* is the best that the same peer did on the same data and kind of machine, before Sluice was written.

| `--format none` | Sluice | Peer | Side by side | Ratio | Earlier | Aim |
|---|---|---|---|---|---|---|
| One request | 1,160 (1,077 to 1,406) | Thanos 0.43, tuned, which also sorts and de-duplicates three replicas | 64 (63 to 90) | 18 | 86 | 10 |
| | 1,130 (1,050 to 1,133) | Debian's VictoriaMetrics 1.79 | 399 (389 to 415) | 2.8 | 538 | 2 |
| | | VictoriaMetrics 1.150 | 337 (320 to 338) | 3.4 | | 2 |
| `--parallel 4` | 1,203 (1,144 to 1,247) | VictoriaMetrics 1.79, as ten requests | 1,160 (1,157 to 1,224) | 1.04 | 1,159 | above 1 |
| `--parallel 10` | 1,278 (1,236 to 1,316) | The same | | 1.10 | | above 1 |
| | | VictoriaMetrics 1.150, as ten requests | 987 (981 to 1,006) | 1.30 | | above 1 |

`--parallel` helps little here, because one request already keeps most of the 20 CPUs busy. Much of that is servers moving each byte through four sockets, where the peer has one.
It helps when a single root or link is the limit. The [journal](a-small-cluster-on-one-machine.md) has the profile and what was tried.

This repeats the comparison with the Debian packages. It writes the generator's series, and only counts the peers' samples, so its figures are not those above:

```sh
taskset -c 0-19 go run ./cmd/sluice-bench compare --shards 2 --leaves 2 --mids 1 --stored-series 500000 --repeat 3   # and --parallel 10, --format ndjson, --format csv
```

## Text

Text and remote read were measured in the [comparison above](#against-other-systems), against one request to the best peer for that format. For text, the peers exported a fifth of the series.

| Path | Sluice | Peer | Side by side | Ratio | Earlier | Aim |
|---|---|---|---|---|---|---|
| `sluice export`, ndjson to `/dev/null` | 548 (513 to 597) | VictoriaMetrics 1.150, JSON lines | 37 (35 to 39) | 15 | 45 | 5 |
| Plain HTTP ndjson | 134 (123 to 136) | The same | | 3.6 | | 2 |
| The same, through `curl` and a pipe | 60 (57 to 61) | The same | | **1.6** | | 2 |
| `sluice export`, CSV to `/dev/null` | 214 (195 to 221) | VictoriaMetrics 1.79, CSV | 13.7 (13.3 to 14.0) | 16 | 15.1 | 5 |
| Remote read | 235 (229 to 249) | Prometheus 3.14 | 75 (74 to 80) | 3.1 | 83 | 1 |
| | | Debian's Prometheus 2.42 | 55 (55 to 57) | 4.3 | 60 | 1 |

The plain HTTP readers checked the trailer and did not parse the lines; the peers' text was parsed. The two differ only in the reader, so `curl` and its pipe are the limit of the slower one.
Remote read was decoded and checked on both sides; Prometheus read one compacted block.

## Writes

Remote write 1.0 from 20 connections into the empty cluster of the [comparison](#against-other-systems), on the same 20 CPUs, timed to the last acknowledgement; three runs of each side in turn. Sluice answers after `fsync` on two replicas.
The VictoriaMetrics cluster (1.150, 2 shards of 3 replicas) answers before it stores or indexes.

| Load | Sluice | VictoriaMetrics cluster | Ratio | Aim |
|---|---|---|---|---|
| Live: 39 minutes of 500,000 series, 2,000 a request | 5.19 (4.97 to 5.50) | 2.21 (2.14 to 2.26) | 2.3 | 1 |
| The minute before them, when every series is new | 1.37 (1.36 to 1.58) | 2.97 (2.36 to 2.99) | **0.46** | |
| Backfill: a day of 150,000 series, 20 a request | 63.1 (62.6 to 64.9) | 8.4 (8.3 to 8.7) | 7.5 | 2 |

A disk with a slower `fsync` needs more connections for the same rate. With the generator's series:

```sh
taskset -c 0-19 go run ./cmd/sluice-bench write --shards 2 --leaves 2 --mids 1 --repeat 3   # and --live-minutes 40
```
