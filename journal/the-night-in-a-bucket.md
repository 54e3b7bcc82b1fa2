Replaced by [A bound on the bytes in flight](a-bound-on-the-bytes-in-flight.md) and [A roll call](a-roll-call-for-a-lost-machine.md), which cure most of its misses.

# The night, written to a bucket by 37 machines

[The cluster writes the files](the-cluster-writes-the-files.md) was tuned on generated series and 18 machines. This is the same job on a stored day, beside commit a9136c6.
It had 800 shards, 400 leaves, 40 mids and 20 roots, with mutual TLS, and SeaweedFS 4.18 on 15 more machines. We could get only 188 cores of the 200 planned, and 15 gateways, so the store set the floor: 49 s for 95 GB.

The day went in as backfill, in 3.7 minutes, since writing it live takes 28. So neither release had the last merge of a live day to do.

## The last release

A plan, eight clients and rclone took 147 s: about 9 until the plan was there, 40 for the export, and the rest for the slowest client's copy. That is one run, and about 6 s of it is a late start by our script.
Beside 25 million samples a second, six clients took 126 to 139 s, two filled their disks, and writes fell to 6 or 7 million.
Parts with equal bytes on the wire gave one client over 18 GB of Parquet and another 8, so each client took two of 16 parts.

## How many tasks

| Tasks at once | Ranges | Seconds |
|---|---|---|
| 61, as many as the machines have cores for | 244 | 76 just after a restart; 67; 69 |
| 30 | 120 | 53 |
| **32, now the most by default** | 128 | 50; 48; 50 |

We had guessed that idle cores on the large machines called for more tasks. But each task has a link to 1,600 storage nodes, and each range a scan on them.
With 61 tasks the small machines were full, mostly with storage nodes and tunnels, while their workers had 0.4 of a core. Some tasks had no sample after 22 s, and links were closed and dialled again.

With a machine destroyed after 15 s, the job took 78 s and had the same trailer. The aim was 15% longer, and that is 55%. Its worker's link was given up after 8 s; we did not trace the rest.

In the simulation, one run in six of a frozen worker cost a third more. The driver offered two ranges to a worker with memory for one, and the large range that had to begin again kept losing to later ones.
A worker that refuses for memory now gets no more tasks at once than it was running. The figures above are from before that.

## Beside writes: a miss

| Senders' rate, million a second | Tasks | Writes meanwhile | Ten series, median | Export |
|---|---|---|---|---|
| 25 | 32 | about 11 | 172 ms before, 649 beside it | stopped after 87 s, at range 57 of 128 |
| 25 | 8 | about 13, in the first 15 s | | stopped |
| 16 | 32 | 7 to 12 | 63 ms before, 571 beside it | 163 s |

[The brake](exports-yield.md) was on: half of the tasks were waiting for it. Tasks that we looked at moved about 6 MB/s, which is below its least rate, and still the small machines had under a core idle.
So the cost is not in the bytes. We suspect the cost of each stream: 32 tasks read 51,000 of them slowly, in small frames, and storage nodes park and reopen their scans. We did not confirm that.
What to try next is to let few tasks run at full speed while the others wait, or to read the leaves while yielding.

These senders make it worse than Kestrel's would. They send a minute of data every 1.2 or 1.9 s, and a series' next sample waits for its last, so any wait above that lowers their rate.

## One machine with a slow link: a miss

A cut-off, frozen or slow-disked machine cost at most 2.6 s. A link of 20 Mbit/s stopped all writes for 27 s. The refusals that we read name one shard, in which the slow replica and another both said that they led,
and the third knew no leader. The slow machine's replicas were fenced and lifted again and again. We suspect that a lift of the slow replica leaves the shard depending on it. In namespaces with 24 shards this never showed.

Afterwards, the 15.5 billion samples of the completed writes were all there, with the right checksum.
