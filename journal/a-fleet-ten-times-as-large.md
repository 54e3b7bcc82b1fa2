# A fleet ten times as large

What would 24,000 storage nodes (8,000 shards, 15 billion series) cost, and what breaks first? We have run 2,400 on 34 to 40 machines, and four tiers only at
small scale (`TestFourTiersOutliveALossInEach`). The rest is simulation and arithmetic.

## Simulated

`go test ./internal/dev/treesim -run Scale -v -scale` runs the real engine and transport on a simulated clock and network, with 2 ms a round trip. It has no
TLS, disks, writes or limit on CPU, and takes 30 s on 8 cores. One query covers every shard.

| | Today | Three tiers | Four tiers |
|---|---|---|---|
| Leaves, mids, upper mids | 400, 40 | 4,000, 400 | 4,000, 400, 20 |
| Most connections: root | 40 | 400 | 20 |
| upper mid, mid, leaf | -, 11, 5 | -, 11, 5 | 21, 11, 5 |
| Memory for a reader that took one frame: root | 0.8 MiB | 6.7 MiB | 0.4 MiB |
| upper mid, mid, leaf, storage (KiB) | -, 226, 399, 24 | the same | 428, 226, 399, 24 |
| First frame, with every link to dial | 24 ms | 24 ms | 32 ms |
| Messages a second for that reader, whole fleet | 1,020 | 10,200 | 10,210 |
| Messages a second in an idle tree | 0 | 0 | 0 |
| Longest pause when a server of each tier and 1 storage node in 39 are cut off | 0.26 s | 0.26 s | 0.42 s |
| Topology: file, heap, time to parse | 0.4 MiB, 0.6 MiB, 8 ms | 4.3 MiB, 6.2 MiB, 49 ms | about the same |

So no node's share of a query grows, except the root's, and a fourth tier cures that. It costs a hop, and one more silence to wait out when a machine
that served several tiers is lost. A 2 GiB root has room for about 170 such readers on three tiers, and 2,600 on four.
**Add the fourth tier for crowds of slow readers or for small roots; for a few exports, three will do.**

## Measured on 2,400 nodes, and multiplied

| Cost | Measured | Times ten |
|---|---|---|
| An idle storage node, whose only timer greets its two peers every 10 s | 0.2 ms of CPU a second, 26 MB resident | 4.7 cores in the whole fleet; the same a node, plus the topology |
| A root that relays | 0.7 cores at about 400 MB/s, with TLS on both sides | The same: its link is the limit |
| The nightly export | 72 GB, at 260 to 390 MB/s a client | 720 GB: 31 to 46 minutes through one client, or 4 to 6 through eight |
| Live writes, in the servers that take them | 1.3 µs a sample with TLS: 33 cores for 25 million a second | 330 cores |
| The same, in storage | 0.5 µs a sample on each replica: 40 cores | 400 cores, and the same for each node |
| Requests under way | 12,000, of 1.1 MiB each | 120,000, of 1.3 MiB: 150 GiB |
| Calls to leaders | Servers × shards ÷ 0.45 s: 28,000 a second from 16 servers, at about 0.2 ms for both ends | See below |
| Syncs | At best 2.2 a second on each node | The same |
| A server's links to storage | 2,400 files, 86 MB | 24,000 files, 860 MB |

Before writes were [gathered](gathering-writes.md), this fleet would have needed 90,000 cores for them. Now only the calls grow faster than the fleet, with the number of servers that take writes:

| Servers that take writes | Calls a second | Their cores, both ends | Samples in a call |
|---|---|---|---|
| 160 of 2 GiB: today's, ten times over | 2.8 million | 570 | 90 |
| **16 of 16 GiB and 32 cores** | 280,000 | 57 | 880 |

So grow those servers and not their number. Each then takes 16 million samples a second and 6 Gbit/s. The most that we have seen one process take is 4.3 million, on 8 cores; **that it scales to 32 is a guess**.

## What breaks first

1. **Small servers that take writes.** A 2 GiB server keeps 3,276 idle links, so with 8,000 leaders most of its calls would begin with a TLS handshake. It needs 15 GiB to keep a link to every
   storage node. If large servers are not to be had, give each group of small ones a tenth of the shards, behind a tier that only splits requests. That is the route down the tree, which lost at today's size.
2. **The slowest machine.** A request waits for the slowest of 1,770 shards, and [the night](the-real-night.md) showed that the slowest of 34 machines sets the whole fleet's rate.
   With thousands, one is always slow or electing. A request would touch a given shard only 22% of the time, against 92% today, but a lost machine takes many leaders with it.
   Plan for waits of 1 to 2 s, and so for twice the memory above.
3. **The topology**, which every node holds whole: a tenth of a 64 MiB budget, and 170 GiB over 28,421 processes. Changing a query server means
   copying 4 MiB to every machine.
4. **The client's link**, as today. `--plan` has up to 1,024 parts, each of which opens a stream on every leaf and two in every shard.

Heartbeats do not break: a link is watched only while it has a stream, by one message every few seconds between a parent and its own children.

## What working this out found

Measuring the cost of a write's links showed that nothing paid for them. One write through a 64 MiB root to today's 2,400 nodes got that root killed by its cap.

| Option | Verdict |
|---|---|
| Reserve each link on the ledger | A small server would refuse every wide write, for good. |
| Close links after some idle time | One write opens them all within two seconds. |
| **Keep idle links within a sixteenth of the memory, and close one at random for each new one** | That root peaked at 39 MB, and at 48 MB under 16 writers, whom it slowed with 503s. A write took 4.1 s at 20 ms a round trip, against 0.9 s with all links kept. |
