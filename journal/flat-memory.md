Replaced by [Mechanisms that earn their place](mechanisms-that-earn-their-place.md) in one detail: the forced collection every 256 fetches is gone.

# A long export in the memory of a short one

## The problem

An export ten times as large was to peak within 10% of the same memory. It peaked 24% higher on storage nodes, 35% on leaves and 12% on mids. Nothing leaked: a timeline of each cgroup showed
the anonymous memory level after 2 s, with steps and spikes on top. A longer run meets more of those, and a peak is the largest of them.

| What the timeline showed | Size, on 4 shards | Now |
|---|---|---|
| The kernel grew a busy socket's buffers until they held a window a second time. | Up to 11 MiB on the root | On a path under 0.5 ms, each buffer is 512 KiB, a link has 2 connections and a client 4. |
| A witness's window grew as large as the data's. | 6 MiB a shard | It gets a quarter. |
| While replicas differed, the second sent samples into a full window. | 6 MiB a shard | That gets the same quarter. |
| Series that do not compress looked like a slowing node, and each trial held a second window. | | Pace counts bytes as well as records. |
| Fetches leave 1.7 KB of garbage each, and Go lets garbage gather until it matches the windows. | Up to the heap's size | A collection every 256 fetches. |
| On the full tree, windows were far larger than their bursts need. | Two thirds of a mid | A window's cap is its share of 768 MiB, from 1 to 8 MiB. |

## The price

On 12 cores the smaller buffers cost nothing that we could measure: a stored day of 200,000 series took 0.23 to 0.26 s before, and 0.24 to 0.25 after. We took that for the whole answer, and it was not.
With 32 cores for a tree of one mid, a single link is the limit, and the same export went from 0.33 to 0.38 s, though with 14% less CPU. In the one quiet round of three, buffers of 2 MiB gave 0.36 s,
frames of 256 KiB 0.36, more connections nothing, and all together 0.34. We kept the small ones: the loss needs idle cores and a thin tree on one machine, and the gain is on the full tree.

The caps are set when a link is dialled. If its path later grows long, it stays capped until it is dialled again.

## What failed

- **Pacing the collector by the heap without its windows.** Each collection drops idle buffers, and making them again set off the next: 1,770 collections in 18 s. It is in "Pace the collector by the heap without its windows".
- **Windows of 2 to 4 MiB on a small tree** cost 10 to 15% of its speed. Only a wide tree can do with less.
- **Touching all windows at the start** would have made every ratio 1, by wasting memory. Not built.

What is left is a megabyte or two that a process gains once: a storage node's heap reaches Go's first collection, at 4 MiB, only after some hundred fetches. On a node of 8 MiB that alone is over 10%.
That garbage is 20 KB a fetch from a dozen places, and collecting it early would cost small queries CPU on 2,400 nodes to save 1 MiB of 2 GiB, so we left it.

Ten exports of a million series in a row peaked at 9.1 to 9.5, 18.7 to 19.3, 26 to 28 and 40 to 46 MiB, and one of ten million at 9.1, 18.2, 23.4 and 33. So what still grows does so with time, not with the result.
