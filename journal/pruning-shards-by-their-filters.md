# Pruning shards by their filters

## The problem

A query for one device asked every shard, unless the cluster was [sharded by device](small-queries-ask-few-shards.md). So 800 shards answered as many small queries on any number of machines. The cost is in waking nodes, and not in searching: a device that does not exist cost as much as one that does.

## Options

An index of values to shards would have about 3 billion entries for 75 million devices, and fits no root.

| Option | Verdict |
|---|---|
| A directory, kept through the log | Not built. It alone asks few nodes for a lone query. But new series would wait for a second commit, and a directory shard that loses entries would hide other shards' sound data. |
| Copies of filters on leaves or mids, under a lease | Not built. New series wait for every holder, and a lease trusts a clock. |
| Such copies, with a shared round that proves them fresh | Not built. That round must reach two replicas of every shard anyway, so it may as well carry the questions. |
| **A round that asks the replicas' own filters** | Nothing can be stale, and writes do nothing for it. Package `query/prune` has the rules. |

Filters could be written with each table file. We build them from the file's postings at the first question instead, so there is no new format, and a cluster that is never asked pays nothing. At 3.05 bytes a label, 134 of 2 million absent labels pass. They count in the store's own budget. A loan from the ledger would have been recalled in each large export.

In an upgrade of 34 shards from 94bc2de8, each of 100 new series was found at once. Queries read all shards until two replicas of each had been upgraded, and one shard after that.

## Figures

`scripts/bench-small-queries` on 800 shards, 400 leaves and 40 mids, on 32 cores. It has 200,000 series, and 10,000 live samples a second with churn, which take 5 cores. One device gets a seventh of the queries. Every answer was checked. Three turns each:

| | Commit b2b2e761 | First version |
|---|---|---|
| 64 clients, queries a second | 38, 43, 44 | 410, 390, 390 |
| Their median and slowest 1%, ms | 1,443 to 1,711; 1,878 to 2,044 | 137 to 143; 307 to 343 |
| 256 clients | | 827, 846, 852 |
| One client's median, ms | 41.6, 41.4, 39.0 | 38.4, 39.7, 40.6 |
| Cores for the writes alone | 4.74, 5.11, 4.86 | 4.91, 5.06, 5.19 |
| The slowest query for one series, ms: with no fault | 49 to 50 | 46 to 56 |
| With a frozen storage node of another shard | 208 to 538 | 46 to 53 |
| With a frozen leaf | 233 to 276 | 87 to 97 |
| With a frozen mid | 154 to 155 | 91 to 116 |

These include [shared computations](sharing-work-between-viewers.md): about 27% of the queries of 64 clients, and 41% of those of 256, needed none of their own.

## Where the time went

The cores were busy: 25 of 32 in the servers, at both loads. The two loads give two equations for the cost of rounds and of reads, if we assume that rounds came half as often at twice the latency. So this is an estimate:

| With 64 clients | Cores |
|---|---|
| Rounds, of about ten queries each | 12 |
| Reads of 25 shards, at 30 ms each | 8.5 |
| Writes | 5 |

If all 64 clients shared each round of about 400 ms of CPU, and 40 of their queries were distinct, 22 cores would answer about 880 a second. That is this design's limit on this machine.

We had expected that one round at a time gathers enough queries. It does not where the round itself is what fills the cores. So a root now waits for the clients that are about, for up to twice a round's time. And a mid asks its 20 shards' replicas itself, since waking a leaf cost more than its four calls.
On 200 shards and six cores of a busy machine, one run each, both together took 16 clients from 38 to 77 queries a second, and the leaves' CPU from 22 ms a query to 0.5. In the simulation, the wait alone takes 320 queries of 16 clients from 59 rounds to 31.

## What failed

- An independent tester (a model) cut a link between sites, and killed one replica. Each round then waited out its call to the replica behind the cut, and every small query took 2 s. A round now gives a shard up as soon as only a silent replica could complete the pair.
- With sites, a lone query took two trips to another site in place of one. A root there now reads all shards for five queries a second, and prunes the rest.
- Counting every query's start by its part of the shards ended the pacing of exports of some shards. Only pruned queries count so.

## What stands in the way

- **Reads.** With the default placement a device lies on 20 shards, and each costs two streams: over 1 ms of CPU. `--shard-by feeder` leaves one shard for a device, and one for a feeder.
- **The first seconds after a start.** Links are dialled and filters built while queries fall back to all shards. On 24 machines, the first 8 s of 64 clients gave 16 queries a second, where the older commit gave 90. We have not separated the two causes.
- All selectors of a query share one set of shards, so a join with a fleet-wide table reads all.
