# What a quiet link costs

**Problem.** [At full size](where-the-time-goes.md), 42% of storage's CPU was Go's scheduler, and a quarter was links. A worker spent a fifth on writing, though it sends only requests, credit and probes.
Each task has 1,600 streams, so each link is idle nearly always, and every message wakes a cold process.

## Counting the messages

The rig has 170,000 stored series on 96 shards, with TLS, on one machine. A day in Oslo goes in 12 ranges, so a scan has about 146 series, as on the fleet. A patched build counts the messages.
The first column ran on overloaded cores, so its tasks took as long as the fleet's. In the other runs each storage node had four Ps, as on the fleet, and not one.

| For each scan, of data or by a witness | Watched streams; 14 s | Unwatched; 3 s | With all changes; 3 s |
|---|---|---|---|
| Pings and their answers | 7.0 | 0.01 | 0.01 |
| Probes and their answers | 1.6 | 0.3 | 0.3 |
| Grants, after the request's | 1.1 | 1.1 | 0.9 |
| Frames | 2.5 | 2.4 | 2.5 |
| Storage's system calls that write | 9.2 | 5.4 | 4.6 |
| A query server's | 13.3 | 8.7 | 8.4, mostly uploads |

**We had blamed small frames and grants, and were wrong.** A data scan is one request, and about two grants and four frames of up to 128 KiB. The chatter was the watch: a storage node pings a parent five times a second for as long as one of its streams waits for credit.
That cost grows with links and time, and not with data. With the fleet's 70 parents, that makes up to 350 pings a second for each replica, beside 8 scans.
Workers' streams are now unwatched where their root can end them (`query.isSweptByRoot`).

A worker that shares a machine with a root is still watched, since both may freeze at once. A storage node could instead watch a job as a whole, and ping only when none of its workers has been heard. We did not build that.

## What we changed

**A sender writes to an idle link itself.** Each frame woke the connection's goroutine, which woke the sender again once it had written. The sender could not write, because a full socket would have kept it from being cancelled.
Now it encrypts and writes without waiting. What the socket does not take is copied, and left to that goroutine. A link with stripes, or small messages on a link with many streams, keep the queue, which overlaps and batches their writes.

**A stream's last frame leaves in one write with its end.** Before, only a stream of one small frame did that.

A switch in the same running processes took turns among the three, six times each, on six cores of a busy machine:

| Storage, medians | ns a sample | Threads' wake-ups for each scan | Writes for each scan |
|---|---|---|---|
| Neither | 38.0 | 45 | 5.0 |
| The end with the last frame | 39.1 | 46 | 4.9 |
| And the sender's own writes | 35.2 | 37 | 4.6 |

An earlier series gave 41.6, 40.3 and 38.9 ns. So the sender's own writes save about 7% of storage's CPU, and a sixth of its wake-ups. Single runs differed by a third, so the counts are the better evidence.
The joint end gains nothing by itself, since a queued frame is usually still ahead of it. Workers' CPU did not move. Calls and replies go the same way, but live writes took 9.8 core-seconds with and without.

**A witness's grants no longer wait in [the line for large frames](a-bound-on-the-bytes-in-flight.md).** It sends a few bytes for each series now, but each grant counted as 64 KiB in flight, for a round trip that may cross sites.
Its window is half as large, which frees 50 MB of each task at 800 shards. One machine has no far sites, so we have not measured the gain in time.

## What is left

The floor for a scan is three wake-ups: one for each message that storage receives. Most of the 37 are probably Go's monitor thread, which polls every 20 µs after a system call, and was 11% of storage's CPU.
The rig's files were in memory, where reads cannot avoid waking it. The scheduler was 14%, and encrypting and sending 11%.

A first grant that holds a whole scan would save two of a data scan's three rounds. But a merge cannot begin until it has a frame from every input, so a task would then receive all its 500 MB before it encoded any. We left the first grant at one frame.
