# A small cluster on one machine

The comparison with other systems runs ten nodes and the client on 20 CPUs. One request took 0.83 s for 719 million stored samples, barely twice as fast as VictoriaMetrics (1.62 to 1.78 s), and
`--parallel` was no faster: 0.89, 0.86 and 0.91 s for 2, 4 and 10 ranges, where the peer's ten requests took 0.70 to 0.80 s.

We first looked for a serial step. But ranges would have got round one, and the export used 13 CPU-seconds, so about 16 of the 20 CPUs were busy. On all 32 it took 0.71 s. Ranges only add a survey of 80 ms.

## The profile

| Role | CPU-s an export |
|---|---|
| Client | 4.2 |
| Root | 2.0 |
| Mid | 2.0 |
| Both leaves | 2.3 |
| All storage | 2.6 |

By `perf`, on a busy machine, the servers spend 36% in reading and writing sockets, 21% in Go's scheduler and its monitor thread, 12% in copying records and 11% in CRCs. The client spends 25% on
the samples' sums and about 40% on decoding. The store's own work is a small part; what costs is that each byte crosses four sockets.

## What was tried

Builds took turns on the same data, on an idle machine, with a restart and three exports a turn. Times are medians of nine, with the range.

| Change | Seconds | Servers' CPU-s | Kept |
|---|---|---|---|
| None | 0.81 (0.78 to 0.83) | 8.9 | |
| Frames of 1 MiB between nodes, not 256 KiB | 0.78 (0.75 to 0.80) | 8.5 | No, see below |
| Credit granted an eighth of a window at a time | 0.80 (0.78 to 0.83) | 8.4 | No |
| At most 2 connections a link, not 8 | 0.80 (0.78 to 0.82) | 8.7 | No |
| Those three together | 0.82 (0.78 to 0.84) | 8.7 | No |
| `GOMAXPROCS=4` on every node | 0.74 (0.71 to 0.77) | 7.8 | In part |

A second round, on another machine of the same kind:

| Change | Seconds | Kept |
|---|---|---|
| None | 0.86 (0.79 to 0.89) | |
| **`GOMAXPROCS=4` on all but the root** | **0.76 (0.74 to 0.80)** | Yes |
| On the root too | 0.76 (0.71 to 0.80) | No: it formats text on up to 12 cores |
| All but the root, and frames of 1 MiB | 0.78 (0.73 to 0.85) | No: their gain was the same wake-ups |

So `up` now gives each node but a root twice its share of the cores, and 4 at least. This helps only where nodes share a machine. It may cost live writes a little: one run before gave 3.73 million samples a second,
and three after gave 3.12 to 3.69. Backfill went from 40 to 42 million.

Three other changes made things worse or no better, in five exports each, against 0.81 to 0.94 s: windows of 1 MiB, not 8 (1.45 s), one connection a link (1.04 s), and frames of 256 KiB to the client (0.89 s).
We had guessed that small windows would keep frames in the processor's cache. They saved no CPU at all.

Hashing a key eight bytes at a time took it from 140 to 60 ns. The root does that once a series and the client twice, so by calculation it is 1% of this export.

## What is left

Beating the peer's ten requests by its earlier figure takes 0.62 s, a fifth less CPU than now. A server with one input could pass frames on uncopied, but by the profile that is 2%, and only in trees as
thin as this one. The rest is the price of the tiers.

[Quiet sockets](quiet-sockets-and-bursts.md), a fused decode and sum, and a survey of 20 ms later found that fifth: `--parallel 10` took 0.56 s against the peer's 0.62.
