# What version 5 costs

**Question.** [Rosters, histories](histories-and-reseeds.md) and [the map](a-map-that-outlasts-old-disks.md) had run only on small clusters, and nobody had timed them or the fixes to reads and exports that came with them.

**Answer.** Exports, writes and small queries are as fast as at commit fd531f7c. A restart of the full tree had become slower by about a quarter, and is now faster than it was.
Two costs remain: [when a third of the storage nodes return at once](#a-third-of-the-storage-nodes), writes wait 2 to 3.4 s in place of 0.9, and [placers of 64 MiB](#placers-of-64-mib) make a start slow.

Both commits ran in turn on an otherwise idle virtual machine with 32 cores of an AMD EPYC, and every answer was checked. A cell has one figure for each turn.
The host had other tenants. A star marks a turn in which the machine's cores waited over 90 s in all for the host's.

## Exports, writes and small queries

A stored day of 400,000 series on 12 shards, written by `sluice-bench send --backfill`. Each export figure is the median of five.

| Seconds | fd531f7c | e329fc03 |
|---|---|---|
| The backfill | 14.5, 10.1, 10.4 | 10.5\*, 10.4, 13.2\* |
| `sluice export` to local Parquet | 1.61, 1.40, 1.45 | 1.53\*, 1.41, 1.51\* |
| With `--in-cluster`, to a sink | 0.88, 0.87, 0.88 | 0.89\*, 0.80, 0.89\* |

On 100 shards, 50 leaves and 2 mids:

| `sluice-bench` | fd531f7c | b0c72607 |
|---|---|---|
| `live`, a million series and 400 senders: million samples a second | 7.7, 8.2, 8.4, 8.0 | 7.9, 8.1, 8.6, 8.1 |
| Storage's CPU, µs a sample | 1.59, 1.46, 1.44, 1.49 | 1.52, 1.51, 1.47, 1.53 |
| Waits' 99th percentile, ms | 128, 116, 107, 145 | 121, 130, 102, 134 |
| `small`, which asks all shards: median, ms | 4.5, 5.0, 4.8, 4.8 | 4.8, 5.0, 4.6, 4.5 |
| Its 99th percentile, ms | 8.6, 9.4, 9.6, 9.0 | 9.3, 9.7, 9.0, 8.2 |
| `devices --shard-by device`: one client's median, ms | 1.25, 1.41, 1.41, 1.38 | 1.64, 1.46, 1.30, 1.32 |
| 64 clients, thousand queries a second | 9.9, 9.2, 9.4, 10.0 | 9.1, 9.6, 10.0, 9.9 |

The ranges overlap in every row. An earlier series looked worse: `live` took 7.2\*, 8.2 and 7.1\* million against 8.3, 8.1 and 7.6, and `small` 5.8\*, 4.7 and 5.2\* ms against 4.6, 4.9 and 5.3.
Its slow turns were the starred ones, so it was repeated. The table is that repeat, in which no turn waited for the host.

## Starting the full tree

800 shards, 400 leaves, 40 mids and a root, without generated series: 2,841 processes. The variants restarted the same cluster, one after another in this order.

| Seconds until `sluice up` returns | A new cluster | A restart | CPU of a restart |
|---|---|---|---|
| fd531f7c | 15.0, 13.6, 16.0\* | 10.0, 10.3, 13.1\* | 95, 108, 138 |
| Version 5 without the fixes below | 13.9\*, in an earlier series against 13.7 | 12.3, 12.6\*, 15.9\*; in that series 14.8\* against 10.5 | 132, 140, 170 |
| With 64 probes at once | | 8.3, 9.6\*, 10.7\* | 126, 144, 160 |
| And with patient askers | 8.6, 8.1\*, 10.4\* | 8.5, 7.7\*, 10.2\* | 125, 133, 160 |

The first guess was the map's size, since every round decodes, encodes and sends all of it. But a profile of all processes showed nothing of the map among the large items: the largest, at 30%, is each node's parsing of the topology, as before.
A log of every round showed where the time went.

- **`up` asked one node after another.** Replicas now become ready together, once the map has answered. `up` then returned 5 s after the last shard had its leader. It now asks 64 at once, which gains 3 to 5 s.
- **All placers became rivals.** While thousands of processes start, the first placer gets little of a core, and 2,400 nodes with two requests each pinged it twice a second. After a second of silence they asked the next, and so on to the root.
  A request of a start now waits 9 ms for each shard before its first ping, unless the replica knows of a fence or has cause for a detour. Up to 55 shards nothing changes.
  The gain in time, 0.5 s at the median, is within the spread. But the second placer now peaks at 35 MiB in place of 53 to 101, since the askers stay with the first.
  The price: with 800 shards, a first placer that is silent, and does not refuse, holds up such a start for 8.2 s in place of 1.5 (calculated).
- **Every placer that stopped called all query servers**, to see whether the map could be opened, and then ran a round. It no longer does. No gain shows: `sluice down` takes 2.8, 3.0\* and 3.7\* s, and at fd531f7c 2.4, 3.2 and 5.2\*.

A restart still takes about a quarter more CPU than it did. Rivals also still arise, where askers remember different first placers. One that has lost several slow rounds then sleeps for 2 s with its askers, even if the winner has long finished.
Ending that sleep when the node accepts the winner's value is the next thing to try.

## The idle tree, and the map

One turn of 10 s, which began 6 s after a restart. Memory is anonymous, and a mean over the role.

| | CPU, ms a second | At fd531f7c | MiB | At fd531f7c |
|---|---|---|---|---|
| A storage node | 0.18 | 0.13 | 6.2 | 5.7 |
| The first placer | 17; 5 in an earlier series | | 100 | |
| Another placer | 3.8 | | 9 | |
| A leaf | under 0.01 | under 0.01 | 6.1 | 6.0 |
| The root | none seen | none seen | 79 | 72 |

The first placer keeps the links of its 2,400 askers, at up to 40 KiB each, which is within the sixteenth of its budget that links may take.

The map has 152 kB for 800 rows. A start takes 30 to 60 ballots. A round without a rival took 20 to 50 ms, and up to 0.8 s while processes were starting; those two figures are from a machine that was busy with other work.

## A third of the storage nodes

The first replica of every shard was killed at once, the first placer among them, and all 800 were started again 12 s later. Meanwhile 10,000 samples a second were written to all shards, and one query after another asked all shards.
No request failed or was sent again, every read was right, and every sample was there at the end.

| Seconds | fd531f7c | b0c72607 |
|---|---|---|
| Longest write before the kill | 0.56, 0.57, 0.57\* | 0.55, 0.55\*, 0.59\* |
| While they are away | 0.58, 0.73, 0.84\* | 0.56, 0.75\*, 0.72\* |
| When they return | 0.93, 0.84, 0.89\* | **1.97, 2.18\*, 3.35\*** |
| Longest read while they are away | 0.10, 0.09, 0.21\* | 0.12, 0.11\*, 0.15\* |
| When they return | 0.25, 0.16, 0.23\* | 0.39, 0.30\*, 0.32\* |
| From their start until all are ready | 2.5, 2.4, 3.6\* | **4.0, 8.6\*, 5.8\*** |

In the earlier series, before the fixes, the return held a write for 4.9\* s against 3.0, and took 6.7\* s against 3.4.

**The return is slower, and that is not fixed.** Each returning replica stands beside a pair, and so must ask the map. Meanwhile the map moves back to the returning placers, which have the least time for it: rounds then took 0.2 to 0.8 s.
That would explain the later readiness. No write passes through the map, so it does not explain the writes' wait, whose cause was not traced. On one machine the 800 starts also take the cores of the nodes that serve, as they would not in a fleet.

A later run with 130 shards on 4 cores and tmpfs did not show it. Over three returns, the longest write took 0.15, 0.22 and 0.53 s, and at fd531f7c 0.22, 0.17 and 0.43. All were ready after 1.0 to 2.0 s, against 0.9 to 1.1.

## Beside silent machines

Four shards in network namespaces on one busy host, one run each. The dead machines' packets were dropped.

| Seconds | fd531f7c | Version 5 at first | Now |
|---|---|---|---|
| An override after a power cut, with a rack of nine machines dead | 6.0 | 11.1 | 3.1 |
| The same with six machines, and the first placer dead | 6.0 | 9.6 | 4.6 |
| With one of three machines dead, so that the map has no quorum | 6.0 | 23.0 | 7.5 |
| Restarting eight replicas in turn beside a dead rack | 13.0 | 16.3 | 14.8 |

An override waited for the same dead machines up to six times in a row. It now surveys the shards while it looks at the map, waits only half as long for a node that has been silent once, and judges the map's quorum by a look in place of a round.
That left 13 s, since the forced round stood in line behind rounds that were bound to fail. It now ends those. A node that stops now prepares the map and its shard at the same time.

## Placers of 64 MiB

With `--storage-memory 64MiB` under cgroups, no node was killed at its cap in two runs. The largest peaked at 54 MiB resident, the program's own pages included, and had 18 to 23 MiB of anonymous memory afterwards.

They are slow, though. The run with the fixes\* took 18.1 s for a new cluster, 20.7 for a restart and 8.7 for the return of a third, during which a write waited 6.4 s and a read 4.6. The run before the fixes took 13.0 and 14.4 s.
A restart used 368 ballots, and in the earlier run 99. Such a node keeps only about 100 links, and refuses further ones when its budget is spent, which probably sends askers to rivals. Whether the fixes or the host made the later run slower is not known,
and fd531f7c was not run with this cap.
