# A query keeps its count of shards

**Decision:** a query, and a client's whole job, numbers the shards as of one count. Only the leaf, where a shard's streams reopen, knows that a shard has been split since, and reads both halves from its cursor.
A write queue likewise belongs to one residue of the hashes, and divides what comes to it once that has been split.

## The problem

When a cluster grows, shard 0 keeps its number and loses half of its series. Bare numbers were everywhere: in each tier's requests, gaps, tallies, cutoff probes, `skip_shards`, checkpoints, plans and manifests.
Any two parties with different counts could skip or repeat a half, and still say `complete`. Servers hear of a split at different times, and an export outlasts many.

## Options for reads

| Option | Verdict |
|---|---|
| Fail up to the root, which plans again from its cursor | Each of 800 splits would reopen the whole tree. An aggregate that takes longer than the time between two splits would never end. Every holder of a number would still need translating. |
| Replace numbers by residues everywhere, and check that they cover | Gaps of different sizes overlap, records and trailers change their formats, and each place that reopens needs the check. |
| Always number by the first count | No client changes. But after 2 shards have become 8, one dead shard takes four out of a partial result, under another shard's name. |
| **One count for each query; the leaf follows** | Chosen. One count's residues cover by construction, and so do a residue's halves. The only check left is the replica's: it holds exactly the residue that is asked for. |

The first sketch had a refused leaf wait for the map in a loop of its own. But a quorum already reopens when a seat moves, and its wait already has patience, probes and a failure with reasons.
So a refusal only makes the server ask that node for its layout, and a split is one more way for a route to become obsolete. A replica that refuses wrongly is then routed around like any other.

The price: if a half fails during a query that began before its split, the gap names both halves, and both are left out from there.

`shards=0` without a count means today's shard 0. Refusing it would break every script that fetches a fresh gap. The command says which count it takes.
A server of the last release refuses parameters that it does not know, so `sluice` sends the count in a header.

## Options for writes

An item carries a keyed hash of its series, and not the hash that places it. To divide a span, the server needs the keys again.

| Option | Verdict |
|---|---|
| Answer 503 | Nearly every request touches every shard, so each split would fail all that are under way. |
| Keep each item's placing hash | A quarter more memory for every request, always, for a few minutes a year. |
| Load the keys, as for a new series | They are five times the items' size, for all requests at once. |
| **Read the request again, and keep only the span's shards** | Chosen. Costs nothing between splits. |

A call that has had no reply is not divided, but fails: the split hides whether a deletion has followed its first copy.

## What else stopped at twice the size

- **The scheduler** called every spare twice a second, and gave each the whole layout at each change. It now calls 128 idle spares in a tick, and tells a node only what concerns it.
  I first kept 32 needless copies a tick. With them, spreading layouts took a quarter of the first placer's CPU while 96 shards doubled, so they went.
- **A root with `shard_by`** kept a link to every storage node that it had read. A root of 2 GiB keeps 3,276 links, so 4,800 would have pushed out those that writes need. It now goes through the leaves unless all fit.
  The links to leaders still grow with the fleet, and fit up to 2,600 shards. Relaying writes through mids would end that, for a second hop and cipher on every sample. It was not built.
- **New query servers** get queries only once they have started. A server's spares are its three neighbours, which are as new as it is, so the root would have stood in for half of the tree.

## Figures

One machine of 32 cores, every node capped at 2 GB, data in memory. Writes and checked exports ran throughout, and none failed.

| Shards | Written series | Time a split | Longest write |
|---|---|---|---|
| 32 to 64 | 64,000 | 0.08 s | 0.10 s |
| 96 to 192, with `shard_by`, beside other work | 48,000 | 0.25 s | 0.72 s |
| 400 to 594, with `shard_by`; stopped there | 200,000 | 0.54 s | 1.13 s, in the last minute |

A split's time grows with the cluster, since the first placer encodes the whole map several times for each, there on one core. That would be about a second at 800 shards.

An in-cluster night of 1.2 million generated series on 32 shards took 29.5 to 30.6 ns of CPU a sample. Twice the series on 64 took 28.5 to 29.1, and 29.5 to 30.3 with twice the tasks.
Each range opens a scan on every shard, so that part of the cost doubles when both do. It shows only at full size.
