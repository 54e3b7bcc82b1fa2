# Small queries ask few shards

## The problem

A query for one device asked 1,600 storage nodes. On the full tree on 32 cores that is about 460 ms of CPU for 20 series, so 66 such queries a second filled the machine. On eight machines it was 48 a second:
more machines add no capacity, since each must still answer every query. Tuning could win back [a quarter](what-a-node-pays-to-find-nothing.md), so a query has to ask fewer shards.

## Options

| Option | For | Against | |
|---|---|---|---|
| Bloom filters of label values on leaves or mids | Any label, any cluster | A filter cannot know that it is current without asking the replicas, or trusting a clock. A stale one gives a short answer that says `complete`. | Not built |
| A directory: for declared labels, each value's shards are kept as a hidden, replicated series | Several labels; works on an existing cluster; a huge value stays spread | Each new series needs a saved entry before its first write. A query reads the entry, and then about 20 shards. Entries must be deleted and backfilled. | The reading side, as an experiment |
| **Place series by one label's value,** as Monarch places by target | Nothing can be stale. Writes pay nothing. A query asks one shard. | One label, for the cluster's life. One value's series share a shard. | Built |

## Side by side

The full tree of 2,841 processes on one machine of 32 cores. 200,000 stored series of two hours, with 20 to a device, and one more device of 20,000. Each query is one device's hour. Three runs in turn; the median, and the range.

| | One client's median, ms | 64 clients, queries a second | CPU a query, ms |
|---|---|---|---|
| Commit a9136c6, `query_range` | 25.9 (24.8 to 26.9) | 66 (59 to 69) | 459 (436 to 515) |
| The directory, an export, read straight from storage | 3.9 (3.6 to 4.1) | 1,395 (1,315 to 1,454) | Not measured |
| `--shard-by device`, `query_range` | 1.7 (1.5 to 1.8) | 5,797 (5,535 to 5,803) | 3.56 (3.55 to 3.60) |
| `--shard-by device`, an export | 1.5 (1.1 to 1.5) | 10,306 (9,904 to 10,771) | 1.98 (1.89 to 1.99) |

All but the directory's row are from `sluice-bench devices --shards 800 --leaves 400 --mids 40 --stored-series 200000 --minutes 120 --huge-device 1000`, which favours a few devices and checks every answer.
The directory's own client picked devices evenly and checked nothing. It also made two HTTP requests for each query, where a root with a directory would take one. So its row is somewhat too slow. But it asks about 21 shards where placement asks one,
and no tuning changes that. On 128 shards an earlier run gave it 3.4 ms and 705 a second, against 11.7 and 184.

The directory remains the way to narrow by a second label, or in a cluster that exists. The two could be combined.

## Does it grow with the cluster?

With 8 clients, so that the machine is as busy in both, and 100 series to a shard, a query takes 1.84 ms of CPU on 800 shards (1.79 to 2.03), and 1.80 on 80 (1.71 to 1.81). That is on commit e73c56e, where an answer's buffer is reused.
The runs of the table above gave 3.56 against 2.85, a quarter more. But there the larger cluster kept twice as many cores busy, which [makes each slower](a-crowded-machine.md).

## What it costs exports and writes

24 shards on the same machine, with 400,000 series, of which one device has 20,000. That more than doubles its shard, where on a full shard of 1.9 million it would add 1%. Millions of samples a second, three runs in turn:

| | By all labels | By device |
|---|---|---|
| An export of everything | 245 (244 to 248) | 242 (241 to 247) |
| Live writes | 1.76 (1.74 to 1.78) | 1.77 (1.76 to 1.80) |

On the full tree with 200,000 series, that device makes its shard 80 times the mean. Writes there were as fast as on commit a9136c6. But the export took 0.30 s against 0.26, and 7.4 s of CPU against 5.7: those runs compared
two commits, and not only two placements, and we did not find which part is due to the one large shard.

## The rules, and what each prevents

- **Only spelt-out values narrow.** `device=""` and `device=~"a|"` pick series without the label, which lie anywhere. The pattern is read as text and never compiled, so a root needs no memory for it. A random test compares that reading with `regexp`.
- **The label is in the disk's identity and in the handshake.** In the handshake it is part of the cluster's name. The second release would have ignored a field of its own, and a root with a newer file would have asked one shard of an unsharded cluster.
- **Up to 32 shards, the root reads storage itself.** That saves two hops. A leaf's job takes 320 KiB for each shard and selector of a PromQL query, so above a sixteenth of its memory the root goes to the leaves instead.
- **Admission still samples one shard.** A large result on a few shards can now pass for small. All that it gains is an earlier start, so we left that.

A test sends the same random selectors, queries, deletions and replacements to a cluster with the label and one without, while nodes of the first are killed and frozen, and wants the same bytes. We checked that it fails if `device=""` is taken for a value.
