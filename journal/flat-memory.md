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

Smaller socket buffers and the quarter window cost nothing that we could measure. A stored day of 100,000 series took 0.20 to 0.23 s before and 0.21 to 0.25 after, and with 1% of series differing 0.23 to 0.25 and 0.24 to 0.27.
Another machine gave 0.23 to 0.26 s for 200,000 series before, and 0.24 to 0.25 after.

## What failed

- **Pacing the collector by the heap without its windows.** Each collection drops idle buffers, and making them again set off the next: 1,770 collections in 18 s. It is in "Pace the collector by the heap without its windows".
- **Windows of 2 to 4 MiB on a small tree** cost 10 to 15% of its speed. Only a wide tree can do with less.
- **Touching all windows at the start** would have made every ratio 1, by wasting memory. Not built.

What is left is a megabyte or two that a process gains once: a storage node's heap reaches Go's first collection, at 4 MiB, only after some hundred fetches. On a node of 8 MiB that alone is over 10%.
