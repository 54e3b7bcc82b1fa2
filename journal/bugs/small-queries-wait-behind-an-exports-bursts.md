# Small queries waited behind an export's bursts

**Class:** promise. **State:** fixed.

**Found by** the model that measured [the bound on the bytes in flight](../a-bound-on-the-bytes-in-flight.md), and did not find the cause.

**How it showed.** One root exported 400,000 generated series from 4 shards, beside 20,000 samples a second and ten small queries a second, all on one machine. The queries' 99th percentile was 62 ms, against 17 on commit 3d8839f.
With 100 queries in a run, that percentile is the slowest one. The medians were alike.

**Cause.** There were two.

- **BBR,** which this kernel uses by default. Timers on both ends of each stream put the long waits (41 to 58 ms) on a link: the child had ended its part within 20 ms, and the parent waited. With Reno they were gone.
  BBR paces each connection, and a small query shares its links with the export. We take it that the new bursts of large frames, with pauses between, mislead its estimate. We did not catch that in a socket's state.
- **A stale bound.** After an export alone, the bound was 8 MiB on the leaves and 15 above them. The next export began with that, although writes were going on, and filled the sockets for its first 150 ms.

**Fix.** A link within one machine asks for Reno, which every kernel has: there is no path to measure there. Links between machines keep the operator's choice, and we have not measured BBR on those.
At the first news of writes, the bound goes back to what it was when it last yielded, or to 2 MiB.

All figures are from `sluice-bench priority --synthetic-series 400000 --match '{source="synthetic"}' --rate 20000 --series 10000`, on a quiet virtual AMD EPYC of 32 cores. They are medians of six turns of 10 s, with ranges.

| | Queries' median, ms | Their 99th percentile | Writes' 99th percentile | Export beside them, s | Alone |
|---|---|---|---|---|---|
| Commit 3d8839f | 4.9 (4.7 to 5.6) | 14.0 (12.6 to 17.9) | 15.4 (13.6 to 16.1) | 1.6 (1.5 to 1.8) | 1.41 (1.39 to 1.51) |
| Reno only | 5.1 (4.9 to 5.6) | 17.3 (15.7 to 21.1) | 13.4 (12.7 to 14.7) | 2.7 (2.4 to 3.0) | 1.30 (1.26 to 1.43) |
| **Both** | 5.0 (4.7 to 5.4) | 13.6 (12.4 to 18.6) | 13.0 (11.6 to 16.5) | 3.3 (2.5 to 3.8) | 1.32 (1.23 to 1.39) |

**It costs speed.** The export takes twice as long as on commit 3d8839f, since any write makes it keep to a pace. The smaller first bound accounts for about 0.6 s of that.

Our first guess was the bound alone. Two shorter trials, with a query every 25 ms, showed that it was the lesser cause. Only rows of one trial can be compared.

| | The slowest query of each run, ms | Export, s |
|---|---|---|
| Runs of 4 s: commit 3d8839f | 10, 12, 12, 14, 15, 18 | 2.9 to 3.2 |
| Before the fix | 18, 20, 22, 29, 36, 118 | 1.9 to 2.4 |
| The bound only | 16, 18, 19, 19, 21, 37 | 3.0 to 4.3 |
| Runs of 5 s: the bound only | 15, 15, 16, 16, 17, 19, 20, 20, 22, 31, 33, 37, 43, 52, 60 | 3.1 to 4.3 |
| The bound and Reno | 13, 13, 14, 14, 14, 15, 17, 17, 19, 19, 21, 22, 23, 25, 27 | 3.1 to 3.9 |

**Test.** `TestAConnectionWithinOneMachineIsNotPaced` in `internal/base/socket`, and `TestAnExportYieldsFromItsFirstNewsOfWrites` in `internal/link/inflight`. No test times the queries, since load would fail it.
