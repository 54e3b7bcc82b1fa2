# A follower that seals

**Problem.** On a shard of 20 million series, [a write waited for up to 10.5 s](bugs/a-large-shard-held-writes-for-ten-seconds.md) in a burst beside a killed follower. Nobody knew when, or for what.

All figures are from one shard with 300 bytes of cap for each series, 100 senders and no TLS. The whole cluster and its senders had six virtual AMD EPYC cores, and shared its disk with other heavy work.

## Where the writes waited

We ran `scripts/bench-density` with 20 million series, read each replica's applied index four times a second, and dumped its goroutines whenever that stood still. The worst write at the kill took 15.9 s, in two parts.

| Seconds | What the replicas did |
|---|---|
| About 11 | The surviving follower had begun its seal 3 s before the leader, and had fallen 340 entries behind. It [logs no more than its memory could take](bugs/disks-that-fill-far-ahead-of-their-stores.md), and the leader had long passed that point with the other follower. So when that one died, nothing was committed until the seal had ended. |
| About 3 | After its seal, that follower's loop deleted 3.4 GB of log in one step. The leader was then found slow at its disk too, as its own seal ended. |

We had first suspected the restart of all nodes, after which a store rebuilds its bounds on the newest times. No write of the first 18 minutes after it took over 0.5 s.

The same run met a third cause by chance, when other work stalled the disk: [a stand-in made every replica replay its log](bugs/a-stand-in-made-every-replica-replay-its-log.md).

## Options for the follower

The bound on its log keeps reads and deletions going if another program fills the disk during a seal.

| Option | Verdict |
|---|---|
| Drop the bound during a long seal | Not built. It trades a pause for a hang. |
| The leader waits for a follower that seals | Not built. One slow disk would slow the shard at each seal. |
| Allocate the seal's files beforehand | Not built. It does not hold on Btrfs, and the room would count twice. |
| **On a full disk, the memtables get the memory of the cache of numbers** | Only writes use that cache, and none come then. It has about 30 bytes a series, which is one more sample of each, so the bound grows as a seal's time does. |
| **The bound opens at the pace of the seal** | The follower otherwise takes all of it at full speed, and then nothing. |

The log's files are now deleted 32 MiB at a time, at most ten times a second.

## Results

A shard of 5 million series took a burst. One follower had been restarted, so that it sealed about six minutes of samples after its peers. A second into that seal, the other follower was killed.
Each turn had another day's data, and ended with an exact trailer. The versions did not alternate strictly.

| Worst write, s | From the kill on | While the two peers sealed |
|---|---|---|
| Commit cb4f9845 | 3.9, 3.7, 4.0 | 1.7, 1.1, 1.3 |
| With the cache's memory, and the log deleted in steps | 2.7, 2.8 | 1.2, 1.2 |
| **And at the seal's pace** | **2.5**, 0.9, 0.8 | **3.5**, 1.5, 1.8 |

During the first turn of the last row, we started 480 other nodes on the same disk. Even without that turn, writes may wait a little longer while both other replicas seal. The deletion in steps was not timed by itself.

The bug's own case has 20 million series. These are single runs, and the killed follower shared its six cores with its peers and the burst.

| | Minutes in the memtable | Worst write at the kill, s | Ready again after, s |
|---|---|---|---|
| Commit cb4f9845 | 25, full | 15.9 | **56** |
| With all changes | 11, not full | 1.0 | 24 |
| The same, while other work crowded the cores | 17, full | 1.5 | **74** |

So a restart with a full memtable missed its goal of 30 s both times, and we had no quiet machine to time it on. In the last run, the replay took 44 s, and the follower then waited 28 s for the seal of what it had replayed.
We do not know why that memtable was full so much sooner. The seal after 11 minutes came two minutes after the start, probably from the first tick: the seal at the stop had run out of time, so the start had replayed many new series.

## What stands in the way

- A follower whose peers have saved more than about one and a half samples of each series during its seal is still too far behind. If one of them dies just then, writes wait for the rest of that seal. At the real rate, a seal would have to take over a minute for that.
- A leader asks a follower that has refused entries again after a pause, which doubles up to 2 s.

## Two profiles that led to no change

**Eight hours in one batch**, with a million series, took 0.17 µs a sample in one run. The profile is as flat as [before](half-lines-and-even-seals.md#eight-hours-in-one-batch).
Snappy is 32% of the root, and 10% of all. Joining a run to the series' tail is 9% of all, but a seal would otherwise do the same work. The leader's two further decodings of a run, and the root's second reading of a request for its new keys, are 4% and 3%. So the goal of 0.7 of the last release's CPU stays missed.

**Small queries on a fleet of 24 machines.** In the first 7 s of 64 clients, two thirds of the root's CPU went into dialling its links, mostly for TLS. Later the root used 0.4 cores, and in both dumps nearly all queries waited for a round that was under way, with 7 and 15 mids unanswered.
We had suspected the root's wait for further queries, but it was in neither dump, so we did not shorten it.
