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
