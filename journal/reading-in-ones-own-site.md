# Reading in one's own site

## The problem

On 94bc2de8 the tree and the choice of replicas ignored distance. A design review (a model) measured that an export crossed sites 2.3 times, and that a small query took three far round trips.

## The design

| Part | Choice | Why not otherwise |
|---|---|---|
| The tree | Each site has one over all shards. Where a site lacks a tier, its next higher tier does that job. | One tree with a preference for near servers still crosses wherever a shard's owner is far. |
| Replicas | Data from the own site, digests from the nearest that answers. | Spreading the witnesses over both sites would even out their CPU, but the own site does twice as much in any case, and small queries would wait for the farthest. |
| Distance | Each server calls three replicas of each other site twice a second (`query/sitewatch`). | The links' own round trips stop coming from a site that is not asked, so one bad sample would last for good. The calls also find a lost site before a query does. |
| Slow replicas | A far spare gets a trial after a steep fall or 3 s, and stays only if it is twice as fast. An input that has left tries to return after 2 s, 4 s, and so on. | The usual rule keeps a spare unless it is slower. Some input always holds up a merge, so the data would drift away, shard by shard. |
| Clients | Nodes name their site in a header, and streams and tasks keep to the first root's. | Clients are given all roots, and spread their streams over all. |
| Workers | Those of the root's site. The others are listed unasked, and take over if most of that site's machines are lost. | Asking them would add a far handshake to every job, and a timeout while a site is dead. |

**Where the bucket is.** With one bucket, tasks in other sites would send their files across, and those are as large as the result. So a third of the machines does the night.
By the figures of [one machine](the-roofline-of-the-night.md), eight machines of 32 cores should not be short of cores before their links or the store are full; we have not measured that. With a bucket in each site, three exports of a third each use all machines. We built no option for it.

## Measured

Three network namespaces on one busy machine, with TLS, round trips of 10, 30 and 40 ms, and 200 Mbit/s. There are 12 shards and no worker processes, so mids and leaves do the tasks. The export is a stored day of 83 million samples, and 130 MB.
Bytes are whole packets, of everything that crossed meanwhile. Every trailer was the same. The machine's load was far above its cores, so times vary by half.

| Bytes across, over the result's | Through a root | `--in-cluster` |
|---|---|---|
| 94bc2de8, by the review, on half as much data | 230% | 57 to 69% |
| Own tree, replicas and workers | 1.7%, once 2.4% | 8.2% |
| With packed names, and the witness's blocks | 1.1 to 1.4% | 1.5 to 1.7% |

The 8.2% was the survey before a job. It lists tens of thousands of series, and a witness sent each key whole. The last row's gain through a root is that of the blocks, which came at the same time.

| | Limit | Measured |
|---|---|---|
| A small query in sites 1, 2 and 3, median | 10, 10 and 30 ms | 22, 21 and 42 ms, of which about 11 are the busy machine. The simulation is within 3 ms of the limit. |
| An export through a root, usually; with the nearest site lost before it | | 0.76 to 0.95 s; 1.16, 1.21 and 1.75 s |
| The same, `--in-cluster` | | 1.31 to 1.50 s; 1.46, 1.65 and 2.57 s |
| What a site or link that is lost midway adds, through a root | | 0.6 to 0.7 s in two runs |
| The same, `--in-cluster` | | 0.8 to 2.0 s in four runs, of which 0.4 were a wait that has since gone |

## What went wrong on the way

- **A cut link beside a dead replica.** The tree's last spares are in the other sites, and we expected that to be enough. It was right, but slow: each local server had its turn first, and queries took 2 s for good, once 17 s. Now the leaf asks the third site whether it hears the silent one, and sends that one shard there. Queries then take 70 ms.
- **The first query after a loss** raced a sound replica. Its allowance for the handshake ended with the handshake, before any answer could have come.
- **A steep fall went unnoticed,** since the rate to compare with was set by the first trial, which no longer takes place.
- **Exports waited for the lost site** [in the lineage](bugs/an-export-waits-for-a-lost-site-on-every-tier.md), and not in any read.

## What stands in the way

- With the nearest site dead, these one-second exports take 1.1 and 1.4 times as long at the median. The witness is then three times as far, and its window needs several round trips to grow. That should be a fixed cost, but we have not timed a long night.
- In two of the three exports `--in-cluster` that began just after a link was cut, 5 to 6% crossed. No local replica was a suspect. We did not find the cause.
- A query that meets a write which only one of its two replicas has yet needs a fetch and the third replica, and so up to three far round trips.
- Leaves learn of changes to the map through the tree of all servers, as before.
