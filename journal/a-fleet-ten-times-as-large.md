# A fleet ten times as large

What would 24,000 storage nodes (8,000 shards, 15 billion series) cost, and what breaks first? We have run 2,400 on 40 machines, and four tiers only at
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
| A query server that takes writes | A link to every storage node: 2,400 files, 86 MB | 24,000 files, 860 MB |
| Its first write, which dials them all | 3.3 CPU-s | 33 CPU-s |
| A write of 10,000 series, one sample each | 2,400 calls, 0.5 CPU-s | about 17,000 calls, 3.6 CPU-s |

## What breaks first

1. **Writes.** Reads go down a tree, but the server that receives a write calls the replicas itself, and series are placed by hash. So a batch smaller than
   the number of shards costs nearly three calls and three disk syncs a series, at 0.2 ms of the sender's CPU a call. Ten times the series is 250 million
   samples a second, which in batches of 10,000 would be 90,000 cores; today's 25 million would be 1,250. Batches of 100,000 series need a seventh and a tenth of that.
   The cure is to send writes down the tree, or to gather concurrent writes by shard. Neither is built.
2. **Their links.** A 2 GiB server keeps 3,276 idle links, so most of those calls would begin with a TLS handshake. It needs 15 GiB to keep them all. A storage node
   accepts a link from every server that takes writes, outside its ledger: about 160 MB if all 4,421 do. So give writes to a few large servers.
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
