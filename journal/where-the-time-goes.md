# Where the night's time goes

## Questions for the fleet

Every earlier night at full size ran in one room, with tasks on machines of their own. The target is 24 machines of 32 cores in three data centres, which do everything. One machine cannot hold that.

1. How far is the night from this hardware's limit, in one room and across three sites?
2. Are the machines busy, waiting, or held up by a few?
3. What do writes and small queries lose beside it, when they share all machines with it?

## Method

No borrowed machine has over 8 cores, so each of the 24 is played by eight virtual AMD EPYCs of 4 cores and 16 GB: 192 machines, with the target's cores and memory. They hold all 1.5 billion series in 2,400 replicas of 1 GiB, and the 40 mids and 400 leaves.
Twelve more of 6 cores run the roots, the senders and the client. The 98% that the night does not export have an hour of each day, to fit the disks. The night is an Oslo day of 29.9 million series and 41.7 billion samples,
with `--in-cluster`, TLS, and a sink on each machine. *Three sites* means round trips of 10, 30 and 40 ms, and 10 Gbit/s between each pair. [`scripts/bench-fleet`](../docs/benchmark.md#a-cluster-on-other-machines) has the steps.

The network is a tunnel that runs on the machines' own cores, and is dearer than a real one, above all for small packets. Machines differ by up to a factor of two. **Each column is one run.** The trailer of every night that ended was right.

**The limit is 2.5 s.** Plain TCP moved 26.5 GB/s between the 192 machines, and the night must move 67 GB. The cores need less: 6.4 ns a sample at [the floors](the-roofline-of-the-night.md#the-floors), and 13 core-seconds a gigabyte for the tunnel, make 1.4 s on 840 cores.
We did not time the disks. The limit holds across sites too, if each site reads its own replicas and has its own store.

## Before this round's speed work

The code is commit 4cccd58a, which reads and writes as 94bc2de8 does. The fleet ran for 17 minutes, which is 242 core-hours.

| | First night, beside the scrub | One room, cold | One room, warm | The same, `--step 1m` | Three sites, warm | Three sites, `--step 1m`, beside 25 million samples a second |
|---|---|---|---|---|---|---|
| **Seconds** | 37.5 | 31.3 | 21.7 | 29.2 | 31.1 | **Stopped at 100, half done** |
| Over the limit | 15 | 12 | 9 | 12 | 12 | |
| Scans: half of the machines have finished; 90%; all | 35.3; 35.4; 35.6 | 29.8; 30.0; 30.6 | 19.3; 19.3; 19.8 | 25.4; 25.5; 25.7 | 29.0; 29.0; 29.0 | |
| Uploads: machines that had any | 69 | 69 | 73 | 70 | 83 | |
| Uploads: half have begun | 12.8 | 10.3 | 3.3 | 4.5 | 4.7 | |
| Uploads: half have finished; 90%; all | 34.9; 36.1; 37.1 | 29.1; 30.6; 31.3 | 19.3; 20.1; 21.3 | 25.7; 26.7; 28.3 | 27.7; 29.2; 30.4 | |
| The 192 machines' cores until 90% had scanned, %: computing | 36 | 24 | 29 | 30 | 24 | |
| Sending, in the tunnel and the kernel's threads | 15 | 14 | 18 | 16 | 24 | |
| Kept by their hosts | 5 | 5 | 6 | 6 | 5 | |
| Waiting for a disk | 0.6 | 0.2 | 0.1 | 0.3 | 0 | |
| Idle, until a task asks for more | 43 | 57 | 47 | 48 | 47 | |
| Idle, on the machines that uploaded | 21 | 39 | 28 | 28 | 32 | |
| Storage, ns a sample; the floor is 2.4 | 182 | 98 | 76 | 100 | 92 | |
| Workers; the floor is 4 | 46 | 33 | 27 | 41 | 31 | |
| Tasks that failed or were cancelled, beside 256 that were needed | 152 | 121 | 79 | 57 | 65 | 122 |
| Their share of all tasks' seconds, % | 30 | 23 | 21 | 16 | 26 | 47 |
| The last machine to upload, over the median one: work; CPU for a byte | 0.7; 1.6 | 1.5; 0.7 | 0.1; 5.3 | 0.6; 1.8 | 1.7; 0.8 | |

| Three sites, single requests | Median | Slowest 1% |
|---|---|---|
| A write, from when it was due, at 23.6 million samples a second | 2.1 s | 8.4 s |
| The same beside the night, when only 17.2 million were saved | 18 s | 38 s |
| One device's hour, beside writes | 256 ms | 776 ms |
| The same beside the night | 636 ms | 1,377 ms |

No request failed. The writes' figures are partly the benchmark's: the roots' machines were 87% busy before the night, with 27 cores for the senders and 21 for the roots. The storage machines were 38% busy.

### What it says

**There is no tail.** From 90% to the last machine takes at most 1.6 s. The last had either more work or dearer bytes, with no pattern. So moving or repeating slow work gains nothing, and the copies of slow tasks are mostly waste.

**The machines mostly wait, and what they compute is mostly coordination.** We had expected scans and Parquet to be the cost, as they are on eight shards.

- 256 tasks each open 1,600 streams, so a scan has 146 series, and a link carries a few small frames at a time. In profiles of 40 replicas, Go's scheduler and its wake-ups are 42%, sending 16%, reading from links 9%, and **the store's scan only 11%**. Storage costs 76 ns a sample, where it cost 19 with 20 workers' machines.
- In profiles of 8 mids, encoding Parquet is 22%. Reading from links is 25%, and *writing* to them 20%, though a task sends only requests, credit and probes. Our own sampling of goroutines was 11%.
- In those samples, 138 of about 155 merges were waiting for one of their inputs.
- The tunnel took 3,900 to 7,000 core-seconds a night, with what the hosts kept. As many bytes of plain TCP take 1,200.

**Fixed times of silence misfire on a busy fleet.** Without any fault, servers logged 142,000 times that they were routing around a replica that "does not answer". 341 tasks ended because their root or driver "was silent" for 600 or 850 ms, and 421 were cancelled.
Each such switch opens more streams, on the machines that were already late.

**Two smaller things.** The stepped night of the same selector doubled the excerpts, to 178 MB a replica, and the next night, across sites and beside their writing, took 39.7 s. With 1 GiB, `findNumbers` was 18% of storage's CPU under writes.

So the order of work is: fewer and larger streams for each link; no suspicion or repetition without cause; priority for writes; and only then cheaper scans and encoders.

## With workers, local reads and a cheaper witness

1. What did [workers](bulk-work-at-low-priority.md), [local reads](reading-in-ones-own-site.md), [blocks from the witness](a-cheaper-night-on-storage.md) and [resampling in the encoder](resampling-in-the-encoder.md) gain together?
2. What happens when the lead site is cut off in mid-night, at the full rate of writes?

The code is commit d4399d25, on a new fleet of the same shape, for 16 minutes and 236 core-hours. So this is no comparison in turn, and three things differ: the replicas have 768 MiB, the roots' machines 8 cores, and each machine has two workers.
Plain TCP moved 29.1 GB/s. A job now stays in one site, whose 64 machines moved 8.1 GB/s, so **this design's limit is 8.2 s**. The hardware's is 2.3 s. Every column but the first is across three sites, and all trailers were right.

| | First night, beside the scrub | Cold | `--step 1m`, warm | Raw, warm, `--parallel 24` | `--step 1m`, beside 25 million samples a second |
|---|---|---|---|---|---|
| **Seconds** | 33.9 | 26.6 | 20.2 | 24.2 | **34.5** |
| Over the hardware's limit; over one site's | 15; 4.1 | 12; 3.2 | 9; 2.5 | 11; 3.0 | 15; 4.2 |
| Scans: half of the machines have finished; 90%; all | 32.5; 32.5; 34.0 | 26.0; 26.1; 26.1 | 18.2; 18.3; 18.3 | 21.9; 21.9; 21.9 | Not told from writes |
| Uploads: machines that had any | 63 | 63 | 62 | 24 | 64 |
| Uploads: half have begun | 11.7 | 8.5 | 4.2 | 2.6 | 7.0 |
| Uploads: half have finished; 90%; all | 32.2; 33.0; 33.5 | 26.0; 26.8; 27.0 | 18.0; 18.7; 19.3 | 22.1; 23.1; 23.6 | 30.3; 31.8; 32.3 |
| The uploading machines' cores until 90% had finished, %: computing | 52 | 31 | 44 | 42 | 44 |
| Sending, in the tunnel and the kernel's threads | 22 | 24 | 27 | 30 | 28 |
| Kept by their hosts | 6 | 5 | 7 | 3 | 8 |
| Waiting for a disk | 0.3 | 0.2 | 0.2 | 0 | 0.2 |
| Idle | 20 | 40 | 23 | 26 | 19 |
| Storage, ns a sample | 121 | 40 | 46 | 19 | 102, with the writes |
| Workers, ns a sample | 42 | 28 | 23 | 19 | 35, without the roots |
| Tasks that failed or were cancelled | 103 | 60 | 41 | 0 | 54 |
| Their share of all tasks' seconds, % | 25 | 18 | 12 | 0 | 16 |
| The last machine to upload, over the median one: work; CPU for a byte | 1.1; 1.0 | 0.2; 6.1 | 1.3; 0.9 | 0.8; 1.5 | 0.6; 1.7 |

| Single requests | Median | Slowest 1% |
|---|---|---|
| A write, from when it was due, at 24.2 million samples a second | 1.2 s | 4.3 s |
| The same beside the night, when 21.8 million were saved | 3.7 s | 8.7 s |
| One device's hour, beside writes | 206 ms | 675 ms |
| The same beside the night | 288 ms | 1,433 ms |

Two thirds of the senders wrote to roots outside the lead site. They had fallen behind as they started, and had not caught up when the night began.

### What it says

**The night beside writes now ends,** in 34.5 s, where it was half done after 100. Storage's CPU is less than half of what it was, and the logs that we kept have 17,000 false suspicions in six nights, where they had 142,000 in eight.
**But it is still noticed:** writes lost a tenth of their rate, and the slowest small queries took twice as long.

**The lead site's loss.** It was cut off 12 s into a stepped night that ran in the second site. The cut took 1.6 s to reach all machines. Counted from its start, half of the shards had a new leader after 1.6 s, 99% after 3.0, and the last that we found in the logs after 17.5.
On seven of the eight remaining roots no request failed, and the longest wait of a write in the next ten seconds was 6.3 s, against 6.0 just before. **The eighth, which was the night's root, [ran out of memory](bugs/a-root-ran-out-of-memory-after-a-site-was-lost.md) 47 s after the cut.** The client had been given no other root, so the night failed, with an error.

### What stands in the way

- **One site does all the work.** Its machines are 60 to 80% busy, while the other two sites only witness. It is also the site that leads every shard. Tasks in all three would triple the links and cores, but send two thirds of the files across unless each site has a store.
- **Many tasks are dearer than few.** With 24 tasks on 24 machines no task failed, and a sample cost 38 ns in place of about 68. They were no faster, since each had only four cores. The real 24 machines have 32 each, and with [80 large shards](../docs/deploying.md#sizing) a task has a tenth of the streams. That shape has not been run.
- **The start is slow.** Half of the machines upload their first bytes after 3 to 8 s, which is the whole limit.
- **Copies of slow tasks** still take an eighth or more of the tasks' time, though there is no tail to shorten.
- **The first stepped night makes the replicas write excerpts again,** on both fleets, although it has the raw night's selector. The next night took 29.1 s, while storage read 761 GB and wrote about 220. That did not repeat on one machine, and we have not found the cause.
- **The tunnel** takes a quarter of the busy machines' cores. A real network would not.

[Two later runs](a-storm-on-24-machines.md) have the same table for 24 machines, after the tasks became fewer and larger.
