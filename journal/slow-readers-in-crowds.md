# Slow readers in crowds

## The problem

1,000 readers at 1 MB/s through one root with 40 inputs are 1 GB/s in 120,000 streams. The first version fitted them in memory, but gave each
0.55 MB/s on 19 cores. Frames were 8 KiB, and each cost about 50 µs on every tier, nearly all of it wake-ups and system calls.

## What was tried

One run each, on a machine that other work shared, so the rates show a direction only. The last column is the cost of the three query tiers.

| Step | MB/s a reader | Cores for each GB/s |
|---|---|---|
| Windows grow to 64 KiB as a stream proves long | 0.48 | 26 |
| Waits tick less often while many streams wait and the node is alive; small messages leave in batches | 0.52 to 0.57 | 23 |
| The credit of slow streams waits up to an eighth of its interval for company | 0.85 | 15 |

- **Ticks fed the overload.** Every stream that waited probed its child 25 times a second, so the cost of waiting grew with the backlog.
- **Credit sets the rhythm.** A mid with a high priority wakes for each message, and so never batches by itself. Once the root sends many grants in one write, the
  mid answers in one write, and its own grants bunch too.
- **Growing windows at once was a wrong guess.** 64 KiB from the start would prefetch 77 MB for each query on the full tree. At half of what a stream has
  consumed, filling them still took about as much work as the readers got in the first 15 s. It is now a quarter.

## What came later

Rates of 0.9 MB/s for all 1,000 came only with [quiet sockets](quiet-sockets-and-bursts.md). The crowd's arrival, which held a machine for 4 s, is now [paced](pacing-starts.md).
