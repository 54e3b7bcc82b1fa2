# Short scans

A job cuts the night into 128 ranges of keys, so a storage node sees scans of about 300 series. The store had been tuned for one scan of millions.
On a cold, full node, 128 scans cost five to six times the CPU of one. On a warm, small node, each scan left 200 kB of garbage.

We used three clusters of real processes, with TLS, and counted the CPU and the reads of all storage nodes together:

- **Warm:** 16 shards with a day of 37,500 series each, all exported, on 8 cores with `GOMAXPROCS=1`. That is a node of the reference night.
- **Plain** and **colocated:** one shard as `sluice-bench night` leaves it. The export is 2% of an Oslo day, from an empty page cache.

Cold, a colocated shard took 1.2 s and read 0.35 GB, against 2.5 s and 0.73 for commit 3d8839f. A plain one of half the size took 1.7 s and read 1.50 GB, against 3.0 and 2.72. In the same turns, on a quiet machine:

| Median (range) | Commit 3d8839f | Now | Aim | Floor |
|---|---|---|---|---|
| Warm, with the large frames too: ns a sample | 19.7 (17.9 to 22.9) | 5.9 (5.2 to 7.3) | 8 | 2.4 |
| One device's last hour, on that cluster: median, ms | 5.0 (4.1 to 5.5) | 3.9 (3.7 to 4.2) | | |
| Its 99th percentile; and the slowest of about 700 | 7.9; 11 | 8.3; **22** | | |
| Colocated, 1.9 million series: CPU-s | 11.1 (10.5 to 12.9) | **2.27** (1.86 to 2.53) | 2 | 0.3 |

So the colocated aim was met in one turn of three. Before short scans announced for themselves, the same took 2.50 (2.34 to 2.72), on another machine.

## What each change gains by itself

Each row compares two builds in turn, two to six runs each, on a busy machine of 32 cores. The cold shards had 950,000 series. "Ranges" is 128 requests through a root, 32 at once; "job" is `--in-cluster`, with its survey.

| Change | Cluster | Before | After |
|---|---|---|---|
| **Look-ahead ends with the range.** A scan announced up to 768 series and 512 pages of keys beyond it. | Plain, ranges | 13.1 CPU-s, 2.7 GB | 5.8, 1.5 |
| | Colocated, ranges | 4.2 CPU-s | 3.6 |
| **A closed scan's memory is reused.** Its garbage fell from 200 kB to 20. | Warm | 6.4 ns a sample | 5.0 |
| | Colocated, ranges | 3.8 CPU-s | 2.2 |
| A cold scan reads ahead within what it has announced, and not a chunk at a time. | Colocated, job | 1.52 CPU-s, 87,000 system calls | 1.49, 58,000 |
| | Plain, job | 5.1 CPU-s | 4.5 |
| **The table has an excerpt** of the colocated series. | Colocated, job | 349 MB | 234 |
| A thinned scan announces only the series that it keeps. It had fetched all. | Colocated, survey | 138 MB | 103 |
| **The survey weighs one series in 128,** where it weighed a fifth of so small a result. This needs the row above. | Colocated, survey | 103 MB, 0.33 CPU-s | 23, 0.21 |
| A short scan announces its reads itself, and wakes no other thread. | Plain, job | 5.5 CPU-s | 4.6 |
| | Colocated, job | 1.34 CPU-s | 1.24 |
| Edits of keys with sizes of one byte take a short path, and postings take over after 16 keys, not 64. | Warm | 4.8 ns a sample | 4.6, within the noise |

The idle memory sits in pools of weak pointers, as frames do. So it counts as garbage, and no budget had to change.
Fewer weighed series make the parts of a small plan less even. Above half a million series nothing has changed.

## What did not help

| Tried | Result |
|---|---|
| Four announcing threads for the store, not for each scan. A third of the profile had been threads waiting for a place in the disk's queue. | 5.8 CPU-s against 5.8, and the same with two threads. |
| Reading ahead at most 32 KiB, so that the buffer stays in the cache | Within the noise, warm and cold, for a sixth more system calls. |
| Reading ahead over the gaps between announced blocks too | One plain scan took 1.92 s, where commit 3d8839f took 1.58, since such reads wait for the disk. Only adjoining blocks are read together now: 1.16 s against 1.47, with 700,000 series on the busy machine. |
| Blaming read-ahead for 72 MB that came and went between runs | It was the scrub: 8 MiB a step on each replica, and 16 more that the kernel reads ahead into an emptied cache. |

## An excerpt of the table

With `--colocate`, both replicas still read nearly every page of keys, 120 MB for an export of 90.

| Option | Verdict |
|---|---|
| Separate table files for the two halves | A file holds a range of numbers. All replicas give the same numbers, but each has its own `colocate`. |
| A list in memory, made by the first scan | That scan still pays, after every start and every merge of tables, and the list needs a budget. |
| **Two more trees in each file: the keys and postings of the matching series** | Chosen. The same cursor reads them, so narrower selectors and surveys gain too. They add 1.4% to the table. Earlier releases ignore them, and a mend makes them anew from the other keys. |

A scan uses the excerpt only if its selector is sure to lie within `colocate`: it has the same matchers, or more, or fixes a value that they accept.

## The warning

It was [taken out](bugs/the-colocate-warning-came-by-chance.md) before any release had it.

Nothing told a user that one flag would save most of the night's reads. Only storage knows what it reads, and only the root or the driver knows the export's size.

| Option | Verdict |
|---|---|
| Guess from the share of series that match | A metric's series are 2% too, but lie together. |
| Compare all that was read with the size | Ten minutes of every series read 144 times their size, and colocation would not help. |
| **Each scan reports what it read beyond three times its own rows and chunks** | Chosen. Scans of neighbours report 0, so the sum over 200,000 scans stays 0. |

The sum travels in the message that ends a stream. A node of version 2 would break the link at that message, so it gets the old one, and no warning passes through it.
The driver adds up its tasks, since each alone may be too small to judge. The count is of what the files are asked for, so a warm cache does not hide it.

## Where the rest goes

**Warm.** A profile of the 100 storage nodes of one of 24 machines, on the reference night, in ns a sample for both replicas. The fleet measured 8.5. Go's profiler does not see its own monitor thread, which took 5% of the CPU on one machine. The floors are calculated.

| Stage | Measured | Floor | What is above the floor |
|---|---|---|---|
| Encrypt and send | 1.45 | 0.8 | Go's TLS copies each record, and each frame wakes the writer. |
| Read the files | 0.9 | 0.15 | A scan makes 38 reads and writes, of files and sockets. The first read after a pause wakes Go's monitor thread, for 0.17. |
| Checksums | 0.3 | 0.07 | Chunks have 2 KiB, so two fifths go to joining the library's three partial sums. |
| Keys, rows and records | 1.65 | 0.4 | No function has over 0.1, with caches that 100 processes share. |
| Fill and pack frames | 0.8 | | |
| Requests, credit and scheduling | 1.3 | 0.5 | Each credit wakes a process whose caches are cold. |
| Collecting garbage | 0.2 | 0 | It was 0.9. |
| The replicas' comparison, which had just begun | 0.55 | | It is no part of the export. |

Reads with `RWF_NOWAIT`, made past Go's scheduler, would let the monitor sleep, and save about 8%. We did not build that. On a miss the kernel may still wait for a place in the disk's queue, and would then freeze the whole node.

**Colocated.** One scan reads 135 MB of the half shard, of which 84 are the day before: both replicas decode it whole for its last hour. A witness could confirm that day's stored summary instead, but the data replica would then have to send one too.
In a job's profile, 30% is switching and waking threads, 14% reading files, 12% the kernel starting reads, 7% sending, 7% decoding and encoding, and 6% garbage. The survey is a sixth of the whole.

**Plain.** Each series needs a request in each large segment, and every page is read. System calls are 62% of the CPU. No layout that ignores the selector avoids that.
