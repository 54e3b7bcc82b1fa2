# Forty queries at once

## The problem

With [pools](pools-in-place-of-classes.md), a flood of cheap queries left both the writes and the queries' own rate alone, and we thought overload was solved. Queries that cost ten times as much showed otherwise.
Memory admitted about 400, which shared the cores equally. After 50 s each took longer than its client's 30 s, and the cluster answered **none**.

## Options

| Option | Verdict |
|---|---|
| Queue until the client gives up | Not built. Every query would begin just before its client leaves. |
| Serve the newest first | Not built. It needs no refusals, but the manual promises order of arrival, and thousands of waiters would hold connections. |
| **Run 40, and refuse after 10 s in the queue** | Answers come within 10 s plus the time of 40 queries. So it holds up to about half a second of the whole cluster for each. |

The limit is for Prometheus's query endpoints, whose clients give up. An export waits for its reader, so counting those would say nothing of the cores. The cost is that a burst of more than 10 s of work now gets some 429, where all used to be answered late.

## Small queries

A query that waits is tried as a small one, two at a time. At first the flood took those trials too, and small queries took 0.9 s beside the costly flood, and 10 s or a 429 beside the cheap one.
Now an expression has one trial at a time, and none for 10 s after a failure. A flood of hundreds of different expressions would still crowd them out; we did not try one.

## Figures

Four shards and two leaves on two cores, with `sum by (region)` over six hours of generated series, sent at twice the rate that six clients in a loop reach. One run each:

| Series | Build | Answered a second, and the capacity | Writes | Small queries |
|---|---|---|---|---|
| 20,000 | Commit fd531f7c | 75 of 78 | all 503 | 3 s, some 429 |
| | Pools | 113 of 81 | all saved | 3 s, some 429 |
| | Pools and the limit | 85 of 82 | all saved | 0.2 s at most |
| 300,000 | Pools | 0 of 7.5 | all saved | 1 s |
| | Pools and the limit | 6.4 of 5.5 | all saved | 0.1 s at most |

So hundreds of cheap queries at once got a third more through than forty do; we did not find out why. With the first version of the trials, two runs of the costly flood gave 75% and 97%, the first while tests ran on the machine's other cores.
