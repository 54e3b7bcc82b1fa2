# A fifth of the night, on all 800 shards

[The run at full size](the-true-night.md) left questions that come from a fan-in of 800 over real round trips, and not from the data's size. One machine has no such round trips, and no room for 4,800 nodes.
So this fleet has all the shards, with a fifth of the series on each, and a fifth of the workers' machines. Each worker then has the full night's work.

1. What do the stepped night and many short series take, now that [a task resamples](a-task-that-resamples.md) and a witness's window stays full?
2. Do small queries lose to the night's queues, or to the cold disks that the benchmark gives it?
3. What do writes and the night meet across a midnight?
4. Do 800 shards become 1,600 under writes, and what does a night of twice the series then cost?

**The fleet** had 300 million series, 5 million writes a second and TLS. 81 virtual machines of 3 cores held 30 replicas and 30 spares each. The 40 mids and 400 leaves shared 4 machines of 8 cores, and the roots and senders 4 more. None had AVX-512.
It ran for 55 minutes, which is 285 core-hours. The code was commit 96eaf423, and a little later for the doubling. Every trailer was checked. CPU figures include the upkeep of all 5,325 processes, so they are far above those of the full size.

## Nights

| Cold | Seconds | Before, at full size |
|---|---|---|
| The first | 28.7, 22.5 | 32.4 |
| Six later ones; plain TCP took 10.9, once | 14.9 to 19.1 | 16.5 to 18.7 |
| Four beside writes | 13.3 to 16.7 | 16.7 to 19.4 |
| Steps of a minute | 29.6 at first, then 27.0 and 30.4 | 58 at first |
| Eleven minutes of all series | 68 | 375, by its rate |

The stepped night is bound by the workers' cores. Resampling is 55% of their profile, and encoding its result as chunks again is 21%. Two tasks a machine took 28.6 s.

## Small queries

We guessed that their tail came from the emptied page cache. It does not: after emptying it, the slowest of 15 s took 194 ms, against 169 before.
Beside a night, the median rises from 63 ms to between 103 and 125. The slowest took 179 to 358 ms in those four nights, and the writers' 99th percentile was 0.62 to 0.89 s, against 0.65 to 0.98 without a night.

Two warm nights took 21 s, with queries of 730 and 790 ms. In the logs, one worker's machine then found dozens of others silent within the same second. Of its retransmissions, 95% were needless, and its host took up to a fifth of its busy time.
So the long tail comes with pauses of those virtual machines' networks. The median is the night's own queue:

| The bound's target | Nights, s | Queries' median, ms |
|---|---|---|
| 40 ms, in turn with the next row | 13.6, 13.3 | 103, 105 |
| 12 ms | 14.6, 13.7, 14.8 | 95, 93, 91 |
| 8 ms, for the least of four delays; warm | 15.4, 16.7 | 128, 116 |
| 40 ms, and the root asks the leaves itself; warm | 14.5 | 118 |

A tenth off the queries costs the night 6%, so nothing changed.

## A midnight, and a start

Writes went on across midnight in UTC for four minutes, through the seals and into the day's last merges. Those took up to 133 of storage's 243 cores.
The writers' 99th percentile stayed at 0.64 to 0.91 s, and the longest wait was 1.1 s. Two nights meanwhile took 17.1 and 15.8 s. An export of 2% of the written minutes was right.

After a start of everything, with all senders at their full rate at once, the longest wait was 3.9 s. With [a root that first dials only the likely leaders](a-roots-first-seconds.md), and from cold disks, it was 2.4 s. No request failed.

## The doubling

800 shards became 1,600 in 24 minutes, under the writes, with two short stops of the senders and one restart of the whole cluster. No write failed.
In the last nine minutes a machine with 60 nodes died, by no plan of ours. Spares had taken all its seats when we first looked; 33 then shared a rack with a peer, for want of other spares. The night and the written minutes were exact afterwards.

| Over nine minutes of splits | Writes: median, s | 99th percentile | Longest | Small queries' median, ms |
|---|---|---|---|---|
| Without splits | 0.55 | 0.68 | 0.75 | 90 |
| From 800 to 1,150 shards | 1.07 | 3.4 | **4.9** | 261 |
| From 1,320 on, once a divided write no longer waits for the pacer again | 0.68 | 2.0 | **3.3** | 214 |

**The aim of 3 s is missed.** Thin shards are split one after another, every 1.5 to 2 s, and each request touches all shards. So nearly every request meets a split, and a sender, whose next request is due after 1.4 s, falls behind. Waits count from when a request was due.
The second row also has the machine's death. The queries probably lose to the layouts, which each of a machine's 100 leaves decodes once a second.

**We did not measure a night of twice the series.** We asked for a second 2%, and had forgotten that the loader gives those only an hour of each day, so its reference did not apply.
The same night as before took 21.6 s on 1,600 shards, once, and 1.46 times the CPU: each range opens twice the scans for the same samples. On one machine, twice the series on 64 shards cost 0.96 of what half did on 32.
