# Few, large tasks

**Problem.** [On the fleet](where-the-time-goes.md#what-stands-in-the-way), copies of slow tasks took 12 to 25% of all tasks' seconds, although there was no tail. 256 small ranges cost 68 ns a sample where 96 cost 38, but a task could use only six cores.
The target has eight machines of 32 cores in the job's site. It would have run 32 tasks, in 128 ranges.

## Why tasks were repeated

We had blamed uneven machines, and first built a rule for those: a rival starts only if it should end before the slow attempt. Then we laid the attempts in the fleet's logs on a time line, and found two other causes.

| In the logs of six nights | Cause | Change |
|---|---|---|
| Rivals began when an attempt was half as old as the usual task. In the later rounds the original mostly won, often within a second. | A task writes nothing until it has the first frame of all 800 shards, which is half of its time. The driver read that as a rate of zero. | A start is compared with other starts, and may take four times as long. The rate counts from the first row on. |
| On new links, 47 tasks ended within seconds, because their root or driver "was silent". | We infer that the worker was the late one: it has the lowest priority, and was making 1,600 TLS handshakes. Go runs a timer's goroutine ahead of the one that would read the answer. | The time in which a worker holds a poll is no silence. Both timers wait in the run queue before they decide. A job whose silent worker answers after all waits longer, up to 6 s. |

`TestUnevenMachinesWasteLittleOnRivals` plays such a night: 20 machines that differ by a factor of two, with starts of 1 to 5 s.

| Rule | Seconds wasted | Night over its floor |
|---|---|---|
| As before | 8.3% | 1.97 |
| **Starts are judged apart** | 0.3% | 1.90 |
| That, and our first idea | 0.2% | 1.90 |

So the first idea was deleted. The second row of the first table is not cured: on the next fleet, one night beside writes still lost four of its first eight tasks that way. So the root itself may be the late one.

## The size of a task

A task now has up to ten encoders, and a machine gets one task for each 16 cores. One merge does a tenth of a worker's work, for long and for short series, so more encoders would wait for it.
A job gets a further round of ranges only while each range keeps 20,000 series, and 250 of each shard. The target then has 16 tasks in 64 ranges, and the fleet of 64 small machines has 128 ranges in place of 256.
A worker's streams are watched by pings only if it shares a machine with the root of that very task.

## Result

Both versions ran in turn on the same stored data, five times, on six quiet cores of a virtual EPYC. The seed was new, links had TLS, the day is one in Oslo, and all trailers were equal. The night has 800,000 series on four shards, and the whole day 120,000.
CPU is that of all nodes and the client. The ratios include [earlier work](a-cheaper-night-on-storage.md).

| CPU, ns a sample | 94bc2de8 | Now | Ratio; the turns' range | Required | Time's ratio |
|---|---|---|---|---|---|
| The raw night | 51.1 | 28.4 | 0.54; 0.53 to 0.66 | 0.7 | 0.62 |
| `--step 1m` | 59.9 | 30.2 | 0.50; 0.48 to 0.55 | 0.55 | 0.56 |
| `--step 15m --agg avg`, for each point | 999 | 440 | 0.43; 0.43 to 0.48 | 0.7 | 0.57 |
| A whole day of all series | 33.6 | 23.6 | 0.69; 0.67 to 0.73 | 0.7 | 0.72 |
| 11 minutes of all series, for each series | 7,060 | 4,770 | 0.67; 0.62 to 0.69 | | 0.72; 0.75 is required |
| Never announced, and cold | 1,210 | 836 | 0.69; 0.67 to 0.79 | 1 | 0.75 |

That night is small, so fewer files count for much. A larger one ran three times in turn on eight cores of a quiet machine, with 3 million series on eight shards, and 300,000 for the whole day. Its workers still had the timer slack that is told of below.
The raw night's CPU was 0.61, 0.62 and 0.58, the stepped night's 0.60, 0.49 and 0.44, and the whole day's 0.69, 0.66 and 0.77. On 32 cores the whole day's time was 1.03, 0.96 and 1.14.

**There, 11 minutes took 1.5 to 1.7 times as long as with 94bc2de8.** That run is how we found the slack's cost, and it was not repeated without it. Each version had also loaded its own data, with different segments.
With that difference alone, and 375,000 series on each of three shards, the time's ratio is 0.84, against 0.73 on the same data. So the whole day and the 11 minutes meet their targets narrowly, and not on every layout.

## Each change by itself

These ran beside 94bc2de8, in turn, three to five times, on six quiet cores of a machine that was otherwise overloaded. The day has 200,000 whole series on four shards, in memory. Figures are CPU over that of 94bc2de8. A difference under 0.03 is noise.

| Change | Storage | Query servers | All | Kept |
|---|---|---|---|---|
| Before, for the night of 30,000 series | 0.76 | 0.91 | 0.86 | |
| Fewer ranges: 2 in place of 14 | 0.78 | 0.62 | 0.67 | Yes. The client's CPU also halves. |
| For the whole day, with that, and with larger writes to a store without TLS | 0.64 | 0.85 | 0.75 | Yes |
| Frames of 512 KiB in place of 128 | 0.59 | 0.86 | 0.73 | Yes, where the window has grown and the bound on bytes in flight is large |
| Asking the page cache before slow reads count as a cold disk | | | | Yes. Needless prefetching was 5% of storage's profile, and has left it. |
| Huge pages | 0.63 | 0.83 | 0.73 | No |
| Row groups of a half; of a quarter | 0.65; 0.66 | 0.85; 0.92 | 0.74; 0.79 | Half, where ten encoders need the memory |
| Windows and frames small enough for the processor's cache | 0.78 | 0.90 | 0.83 | No |
| A timer slack of 1 ms on all nodes, against 0.69 without | 0.52 | 0.78 | 0.65 | No |

**Timer slack was a trap for the second time.** It halves the context switches. We gave it only to workers, whose timers nobody waits for. But it also stretches the sleep before an idle thread steals a goroutine,
and a task hands its input from encoder to encoder. With one task, 11 minutes of all series took 1.47 and 1.33 s, against 1.27 and 1.19 without it.

## Excerpts that were written twice

On both fleets the first stepped night made every replica write its excerpts again. A step looks back over midnight, so that job has other borders than the raw one, and an excerpt is cut at all its jobs' borders. The earlier search had looked for a growth in size, and there is none.
They are still written again, once, but from the former excerpt and not from its origin, which is up to fifty times as large.

## Writes beside bulk work

A yield does not make the kernel prefer a write: it still shares the core among all who are ready. So bulk work now stays away for a millisecond if its yield has let another thread run.
The tests in `e2e/priority` put a cluster on one core. Figures are the median wait over that without the export, from two to ten runs on quiet cores.

| | Writes beside an export through the root | Small queries beside an aggregate |
|---|---|---|
| No yields | 3.7 to 4.6 | 3.0 to 3.2 |
| Yields | 1.4 to 1.7; 2.0 on busy cores | 1.3 to 1.7; 2.0 |
| And pauses, on query servers only | 1.4 to 1.85 | 1.3 to 1.5 |
| And pauses everywhere, but in scans for workers | 1.2 to 1.55 | 0.9 to 1.55 |
| The same, only after a stream's first 0.5 s | 0.9 to 1.7 | 1.0 to 1.5 |

We chose 0.25 s, so that a dashboard's query does not pause for a worker. Both tests have their limit of 1.75 back. Small queries beside an export through the root took 1.3 and 2.2 times as long with pauses everywhere, and still have no test.

**The pauses have a cost.** Beside 200,000 written samples a second on six cores, an export through the root took 2.2, 1.9 and 2.1 s, against 1.6, 1.4 and 1.2. The senders ran on overloaded cores, so their 99th percentiles say nothing.
Beside those writes the night, which does not pause, kept 0.80, 0.72 and 0.78 of its speed. **That misses 0.8.** The writes take [a quarter of these cores](bulk-work-at-low-priority.md#result), so only cheaper writes can change it.

**Pacing the uploads failed.** [The patch](paced-uploads.patch) applies to commit 39169e8d. The uploads shared a bound like that of the reads, and the kernel paced them to it. A delay counted as a queue only if the uploads' own round trips and the probes both showed it.
With all traffic in one queue of 1 Gbit/s on loopback, in three turns:

| Writes; 9 and 14 ms without a night | Median, ms | 99th percentile | The night, s |
|---|---|---|---|
| Uploads as they are | 48, 40, 36 | 68, 69, 57 | 9.1, 9.2, 9.3 |
| Paced | 43, 42, 39 | 54, 55, 64 | 9.6, 9.5, 9.6 |

We had taken the uploads for the cause, and they are at most a small part. At 500 Mbit/s, with the uploads held to 3 MB/s, the queue stayed at 10 to 18 ms. The reads pass their bound by up to four frames of 128 KiB, and in this rig a write crosses the one queue on each of its hops.
Smaller frames on a slow link are the lead.

## What stands in the way

The floor is [6.4 ns a sample](the-roofline-of-the-night.md#the-floors), and a whole day costs about 24. No stage is large. Figures are percent of each role's profile.

| Storage, 9 to 10 ns | | Workers, 13 to 15 ns | |
|---|---|---|---|
| Encrypting and sending | 19 | Encoding Parquet | 38 |
| Keys and rows, on both replicas | 19 | Decoding and verifying | 11 |
| Waking threads, and Go's monitor | 18 | Receiving and decrypting | 12 |
| Reading and checking chunks | 13 | Uploading | 7 |
| Trimming the chunk that midnight cuts | 12 | Merging and batching | 9 |

The witness is 18% of storage, so stored digests could save at most 7% of the night. All copies of bytes together are 10% of a worker, and the largest is 1.4%. We built neither.
For 11 minutes of all series, trimming is 31% of storage, since each series' few samples lie inside a chunk of hours.
