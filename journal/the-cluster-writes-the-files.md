Replaced by [Ranges in rounds](ranges-in-rounds.md) in the order of ranges, the number of tasks and the size of a file.

# The cluster writes the files

[The real night](the-real-night.md), 42 billion samples, took 169 s through one root, whose machine's link was full. Eight roots took 32 s, but needed a plan that took 11 more, eight client machines and the user's own scripts,
and the files then had to be copied to where planners read them. Meanwhile 440 query servers only relayed. So the servers now write the files to object storage, and the client only drives.
[One record owns a prefix](one-record-owns-a-prefix.md) is about publishing them.

Unless they say otherwise, figures are from one crowded machine of 32 cores, with 16 shards, 8 leaves, 2 mids, mutual TLS, 200,000 generated series of a day, and SeaweedFS 4.18 over TLS. Only CPU time means anything there.

## How the driver reaches a worker

Users have one URL and a read token, perhaps through nginx, which reads a whole request before it passes it on. A worker must ask for a signature for each part.

| Option | For | Against | |
|---|---|---|---|
| The driver connects to each worker | No relay | It needs every server's address, and a route to it. | Not built |
| One request that carries messages both ways | One connection | Proxies break it. | Not built |
| Only polls, and a lease | No long request | To be free 1 s after the driver dies, a worker must drop its task whenever a poll is 1 s late. | Not built |
| URLs signed beforehand | No polls | They can't bind a part's bytes, they expire, and a worker goes on without its driver. | Later, [a few parts ahead](a-crc-where-the-store-checks-it.md) |
| **One request that lasts as long as the task, and polls beside it** | A hang-up ends the task at once. A poll may be lost, or go through any root, which keeps no state. | A root that dies takes the tasks that it relayed. | Built |

## What a task reads

CPU in ns a sample, the median of three runs with two tasks at once. Commit e0178fe has a hidden flag, `--task-tier`, for the second and third rows.

| The task's server reads | Storage | Leaves | Mids, which are the workers | Root | Client | All |
|---|---|---|---|---|---|---|
| **The storage nodes** | 13.8 | 0.3 | 17.3 | 0.7 | 0.8 | **32.7** |
| The leaves | 14.0 | 6.5 | 16.9 | 0.8 | 0.8 | 38.7 |
| The mids | 13.5 | 6.2 | 19.9 | 0.8 | 0.8 | 41.0 |
| Nothing: the client uploads, through the root | 9.2 | 4.9 | 4.2 | 4.8 | 20.5 | 42.9 |

Reading storage directly saves 15%, and each byte crosses one link fewer. Confirming the replicas cost the worker less than we had feared: 2.6% of its time. But it needs two links and 52 KiB of windows for each shard,
so only a server with 1 MiB for each shard does it. A PromQL query keeps the leaves, which spread its work, and one that combines series keeps the whole tree, since it has only one task.

SeaweedFS took 27 to 31 ns a sample beside that, or about as much as all of Sluice.

## Where a worker's time goes

A profile of 863 million samples, without TLS to the store: 13.8 ns a sample, for 2.25 bytes of Parquet.

| Parquet | MD5 | Receiving | Decoding and verifying | Sending | Merging |
|---|---|---|---|---|---|
| 30% | 22% | 8% | 8% | 7% | 7% |

- **MD5 stayed at first,** since SeaweedFS accepts a part whose signed `x-amz-checksum-crc32c` is wrong. It [does check a trailer](a-crc-where-the-store-checks-it.md). Vector MD5 gains only with eight or more parts at once, and a task has one or two ready.
- **Copies** are 15%, spread over the columns above. None of the six is over 2.7%.
- **TLS records go to the socket in batches** of 128 KiB, as between nodes. That took a worker from 18.5 ns to 17.6 (medians of three).

## How many ranges

A range is not free. From 4 ranges to 128, the storage nodes' CPU rose from 12 ns a sample to 41, which is about 2 ms for each scan, and a worker spent about 60 ms on each task's buffers and start.
At that rate the 256 ranges of the full tree cost 800 core-seconds, about as much as the workers' own work. So there are only four for each task that runs at once.

But with four equal ranges, one that has to begin again adds a whole wave. So they taper: the four waves have sizes of 6, 5, 3 and 2. In the simulation, with eight workers and no spare, one of which vanishes a third of the way in:

| Ranges | The job takes longer by |
|---|---|
| Equal | 22% |
| Tapered | 12 to 29%: the silent worker was soon asked again, and held up another range |
| **Tapered, and a silent worker rests for 10 s** | 12 to 19%, of which 9 is the lost worker's share |

The taper has a price. A worker that turns very slow near the end of a large range is raced late, and that case went from 14% to 31%. Without racing it is 510%.

Our first measure of a slow task was samples a second. Four ranges of equal work then ran at 47 to 211 million, since noise has five times the bytes of a gauge. By samples plus bytes they ran at 377 to 521.

## On many machines

The full tree with mutual TLS and generated series, on 18 virtual machines of 4 cores, with SeaweedFS on nine more. The night has 43.2 billion samples. Each row is one run, and all had the trailer that `sluice reference` computes.

| Tasks at once | Ranges | Reads | Time |
|---|---|---|---|
| 64, on servers with one thread | 256 | Storage | 161 s |
| **18, on mids with four threads** | 72 | Storage | **93 s** |
| The same | 149 | Storage | 98 s |
| The same, with 12 parts in flight and not 5, just after a restart | 149 | Storage | 100 s |
| The same | 149 | Leaves | 106 s |

`sluice up` gave every mid of a crowded machine one thread, so the driver took several servers on each. They opened 100,000 links, polls went unanswered, and the driver raced attempts that were only starved. So mids now keep four threads, and a machine has one task.
The driver also backs off from a task that does not answer. Opening 1,600 links a worker then costs little: the first samples came after 2.4 s, against 1.0 with the links open.

We next blamed the tail, since one range ran for 82 of the 93 s, and then the uploads, since three workers in ten waited for a buffer. Neither change gained anything, so both went out again; commit e0178fe has them.
The limit was the store. Plain uploads of 1 GB from each of the 18 machines reached 1.06 GB/s together, timed until the last had ended; the median machine's time would give 1.6. At 2.25 bytes a sample, the export reached 1.04 GB/s. The tree's machines were 80% busy, and a third of that was their network's tunnels.

With 96 shards, 3 machines exported 149 million samples a second, and 12 exported 472. That is 3.2 times, and again about 1.06 GB/s. The three machines had reached 174 million with twelve one-thread tasks, on another selector, so where cores are the limit the larger workers may cost something.

## 64 MiB

A client's encoder has row groups of a million samples, and its batches hold a whole run of a series, however many small pieces that has. A task takes the largest size that fits half of its server's free memory:
it gives up row group size first, then parts in flight, then encoders. The smallest has one part of 5 MiB and row groups of 65,536 samples, and reserves 16.4 MiB.
Its heap reached 8.7 MiB in the worst of four awkward inputs, and servers of 64 MiB with two jobs at once held 30 to 38 MiB in all.

The footer is the one thing that grows with a file. So a task ends when its footer or its file is large, and returns its state, and the driver goes on from there as it does after `--resume`.

## The library

AWS's SDK has the credential sources that users expect. It makes the program about 6 MB larger, and adds 0.33 MB and about 0.5 ms to each node's start. Workers don't call it: a signed URL needs only `net/http`.
Its retries are off, so that parts and other requests follow one rule, which counts time and not tries.

An export through one root costs the client what it did before: 3.61 CPU-seconds for 432 million samples of Parquet, against 3.63 at commit a9136c6 (medians of five, in turn, on the same cluster).
