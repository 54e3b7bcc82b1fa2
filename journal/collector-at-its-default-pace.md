# The collector stays at its default pace

We expected tiny heaps to collect all the time, at Go's minimum of 4 MiB, and began with `GOGC=200`. But 2,841 processes must share a machine, so each
megabyte of garbage on a storage node costs 2.4 GB. Three settings, on 73 processes (20 shards, 10 leaves, 2 mids, `GOMAXPROCS=2`), one run each on a loaded machine:
2,000 empty queries through every node, and then an export of 500,000 series.

| Setting | Collections in the queries: root / storage | CPU-s in the queries: root / storage | Anonymous MiB afterwards: mid / leaf / storage | Multiplied to the full tree |
|---|---|---|---|---|
| **Go's default** | 12 / 2.8 | 2.73 / 0.44 | 124 / 49 / 11.4 | **51 GiB** |
| `GOGC=200` | 5 / 1.0 | 2.74 / 0.43 | 139 / 42 / 15.6 | 58 GiB |
| A ballast of 4 MiB | 7 / 2.0 | 2.80 / 0.43 | 143 / 44 / 16.3 | 61 GiB |

The guess was wrong: streams allocate so little that the default collects once in 170 queries on the root, and fewer collections saved no CPU that we could see.
Roots have [since got a ballast](what-a-small-query-costs.md). Elsewhere only the memory limit is set, and a leaf [collects its fetches](flat-memory.md). The other two are in "Run storage nodes and query servers, with status, cancel and certs" and "Try a heap ballast in place of a higher GOGC".

An idle leaf with the full topology starts in 30 ms of CPU, has 5 MiB of anonymous memory, and did not wake once in 5 s.
