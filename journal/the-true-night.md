# The true night

**Problem.** The published night of 12 s came from nodes that held only the export. With 1.5 billion stored series in one segment a replica, and a day of UTC, commit fd531f7c took 17 to 21 s, and 34 to 45 beside writes.
Nobody had run Oslo's day on files as live writes leave them. [Performance](figures-of-earlier-releases.md#the-true-night) has the shape and the main figures.

## Questions for a fleet of the full size

One machine cannot hold 800 full shards, and a small fleet has neither their fan-in nor their jitter.

1. Do 2,400 replicas upgrade, and learn a job from the map, as quickly as 192 did?
2. How far is the cold night from plain TCP, once a worker merges 1,600 streams from excerpts?
3. Beside 25 million samples a second, what do the night, the writes and small queries lose? Does the tenth night differ from the first?
4. What do the first writes after a start meet, and those across midnight?
5. What does a destroyed machine cost, and its replacement?

The run took 35 minutes and 483 core-hours, after a rehearsal of 43 on 64 shards. Loading took 276 s. **We did not get to midnight,** and the old code had one turn, not three.

## What it showed

**Upgrading and learning.** All replicas were at version 5 within 20 s of their start, and had their excerpts 16 s after the first night.

**Each stage beside its floor,** for the cold night alone:

| | Commit fd531f7c, beside its scrub | First night, likewise | Later nights | Floor |
|---|---|---|---|---|
| Seconds | 44.2 | 32.4 | 16.5 to 18.7 | 14.8 |
| Read from disks, GB | 1,909 | 1,863 | 93 | 71, which is what they send |
| Storage, ns a sample | 192 | 120 | 18.5 to 20.4 | 2.4 |
| Workers, ns a sample | 20.2 | 19.1 | 12.2 to 13.4 | 4 |

The floor is plain TCP to the workers, with the bytes shared by their speed. In equal shares it takes 18.1 s. The disks need 0.4 s, and the sinks 0.6.
From its second to its fourteenth second the night moves 4.6 to 5.5 GB/s, where plain TCP moves 4.8. The first second and the last two are all that is left.
[Excerpts](excerpts.md) make the step from the first night to the later ones. With `--parallel 20`, where [tasks do not overlap](the-workers-second-half.md), one night took 19.9 s, and with 40 tasks 24.5.

Storage's figure has the upkeep of 2,400 processes in it: 9 cores in the night's last, idle second, which makes 3.5 ns. On these machines half of a storage node's profile is system calls.

**Beside writes** the night takes 1.02 times as long, and [does not drift](yielding-to-late-writes.md): 19.4 s beside the end of a scrub, and then 17.9, 16.7, 16.8, 17.2, 18.4, 18.0, 18.5, 17.3 and 17.8.
The aim of 0.35 of the old code's 38.5 s lies below this fleet's floor. Live writes alone took 42 cores on storage and 17 on the roots.

**Small queries lose most.** One that asks every shard crosses the workers' full links six times, and waits for the slowest of 20 machines. Each row but the first two is one night:

| | Night, s | Median, ms | 99th percentile |
|---|---|---|---|
| No night | | 63 to 67 | 128 to 136 |
| As it is | 16.7 to 18.5 | 172 to 218 | 492 to 823 |
| The bound's target is 15 ms, not 40 | 17.0 | 169 | 482 |
| It is 6 ms | 21.2 | 141 | 776 |
| The root asks the leaves itself | 18.8 | 131 | 454 |
| The root asks storage itself (90 ms without a night) | 22.3 | 141 | 612 |

We expected the last row to end it, since that query passes no worker's machine. It does not, so much of the tail arises on storage's machines, or in the hosts below them all.
Later nights with no change had medians of 133 to 156 ms, so none of these gains is sure.

**After a start** from cold disks, the senders began at their full rate at once. No term changed, where over 200 leaders moved in an earlier run of the old code.
But the longest wait was 4.3 s, and three requests failed. The one that a root logged had a body that came too slowly. In the restart before that, one shard's replicas were stopped far enough apart to fence one, which later stood in for a peer.

**A destroyed machine** with 13 replicas cost that night nothing: 17.7 s, as the one before. The next took 19.1, and two during its replacement 17.5. No write waited over 1.3 s, and an export of 2% of all that had been written was right.
Only two copies ran at once, since [one leaves a machine at a time](copies-that-yield.md), and all those shards have the same two peers.

## What was still slow

[A later run](a-fifth-of-the-night-on-all-shards.md) has the remedies' figures.

- **The first stepped night took 58 s.** Workers and leaves spent 58 ns a sample, and twice the bytes reached their machines: storage sends to a leaf, and the leaf to a worker.
- **Eleven minutes of all series** did not end in 100 s. A task merges about 200,000 series a second, so it would need 375 s, which is no better than before.
  In a trace of 3 s, one merge waited 2.6 s for its inputs, while its machine and storage were nearly idle. So the cost of a series is [not the limit](many-short-series.md) at this size.
  All of those waits were for witnesses, whose digests are as large as such series: 450 round trips of 4 ms. Their window holds two frames. After a short frame, or once it had grown by less than a frame,
  it granted only when both were used up. It now grants while one is still on its way. **What that gains has not been measured,** since one machine has no such round trips.
- A mid on these machines has four threads, and each machine ran one task. So half of the workers' cores stayed idle in both cases.
