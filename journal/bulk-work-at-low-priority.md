# Bulk work at low priority

**Problem.** Beside an export that filled the cores, writes waited for seconds and small queries for 0.7 s. [Feedback rules](yielding-to-late-writes.md) had failed three times: they react late, and cannot tell a link's queue from busy cores.

**Decision.** The schedulers decide, and the pace is gone. Tasks run in workers, whose whole process has a low weight. Other long streams yield the core four thousand times a second while there are writes or small queries.

## Result

Commit 94bc2de8 and this work ran in turn, three times each, on a quiet machine of 32 virtual AMD EPYC cores. The shape and seed were new: five shards with 120,000 stored series, four leaves, two mids and a root, on six cores, with TLS and their files in memory.
Four other cores sent 200,000 samples a second, and three clients asked small queries with a pause of 50 ms. Two copies of a job repeated for twice 5 s. Each job's trailers were all equal.

| 99th percentile over that without the job, which is 11 to 14 ms | Writes, before | Now | Small queries, before | Now |
|---|---|---|---|---|
| In-cluster export | 3.0, 3.3, 3.2 | **1.7, 1.4, 1.5** | 13.6, 10.5, 12.6 | **1.8, 1.2, 1.4** |
| Native export through the root | 5.9, 4.7, 5.2 | 1.9, 2.1, 1.8 | 9.7, 6.5, 6.7 | 2.8, 2.4, 2.2 |
| `count by` over all series | 4.2, 3.4, 4.8 | 1.3, 2.7, 1.9 | 5.8, 3.5, 5.1 | 1.5, 2.7, 2.6 |
| ndjson through the root | 3.2, 3.1, 4.6 | 2.1, 2.4, 2.1 | 4.2, 3.3, 4.6 | 2.3, 2.9, 2.0 |
| Backup | 6.2, 3.8, 3.2 | 2.1, 2.4, 1.9 | 6.8, 4.3, 3.8 | 1.9, 2.5, 1.7 |

The goal was 2, and the aim 1.3. The night meets the goal. The others are [just above it](bugs/some-bulk-work-still-delays-writes.md). Two constants changed after these runs, as [told below](#yielding-inside-a-process), and the table was not measured again.

**The night's own goal is missed:** 0.8 of its speed alone, beside moderate writes. Beside those writes and no queries it kept 0.63 in all three runs, where 94bc2de8 kept 0.95, 0.82 and 0.75 by taking the writes' turns.

| Where the six cores went, by the processes' CPU clocks | Cores |
|---|---|
| Writes, as measured without the night | 1.6 |
| The night on storage nodes and the root | 1.3 |
| The night on workers | 2.4 |
| Idle, or kept by the host | 0.7 |

So a night that fills six cores alone can keep at most 0.73 of its speed beside these writes, unless it delays them. What stands in the way is the writes' 8 µs a sample at this low rate, and then the idle 0.7.

`sluice-bench faults --in-cluster` hurt nodes 34 times in nine exports, 11 times a worker, by killing or freezing. Every trailer matched the generator's, and the longest pause was 0.9 s.

## Method of the experiments

Four shards, six leaves, two mids and a root share four cores of a busy virtual machine, with TLS and their files in memory. Two other cores send 130,000 samples a second over 50 connections, and ask about 80 small queries a second. That alone takes 1.8 of the four cores.
Two exports of 139 million samples repeat meanwhile. Variants take turns in one running cluster, for 4 or 5 s each, two or three times. Figures are milliseconds. The 99th percentile moves by a third from turn to turn, so only large differences count.

## How to lower a worker

| The workers' threads | Writes: median | 99% | Queries: median | 99% |
|---|---|---|---|---|
| No export | 9.2 | 18 | 7.4 | 20 |
| Normal priority | 17.7 | 50 | 16.0 | 50 |
| Nice 19 | 12.4 | 44 | 10.8 | 37 |
| Nice 10 | 11.9 | 41 | 11.7 | 38 |
| `SCHED_IDLE` among the nodes' threads | 9.2 | 37 | 7.0 | 28 |
| `SCHED_IDLE` in a cgroup with `cpu.idle` | 10.1 | 43 | 8.5 | 38 |
| **`SCHED_IDLE` in a group with a small weight** | 10.3 | 29 | 9.4 | 30 |

`SCHED_IDLE` alone has the weight 3 against 1,024 for each other thread. Beside two busy threads on a core, a thread then waits 2 s for each slice, so a worker could not end a cancelled task in time.
A group's weight is a guaranteed share, and `SCHED_IDLE` inside it still makes the kernel place waking threads on the worker's cores. A longer slice for the worker, which should let others preempt it sooner, changed nothing.
The weight is 36. Beside twelve busy loops on six cores, workers then freed a cancelled export in 0.29 to 0.42 s by the clock. With 18 they took up to 1.2 s.

With autogroups, each session is such a group. That is a trap for a plain `nice`: a worker that was started from another shell has the weight of all the nodes together. It is also the remedy, since a process may lower its own session's weight without privileges.
systemd has a like trap, as each template gets a slice of its own, so the weight is on a slice. The units and cgroup v2 follow the manuals of the kernel and systemd; our machines have neither, so only their detection is tested.

## Yielding inside a process

Storage nodes must scan in the process that has the memtables, and exports through a root keep their tree. We tried a yield to the kernel (`sched_yield`), a yield to Go's network poller, and a sleep whenever the kernel's yield had let another thread run.

| 99th percentile of writes; of queries | None | Go | Kernel | **Both** | Both, and sleep 1 ms |
|---|---|---|---|---|---|
| In-cluster export, from workers of low weight | 41; 37 | | 30; 30 | 26; 29 | |
| `count by` over all series | 97; 133 | | | 28; 34 | 21; 23 |
| ndjson through the root | 78; 75 | | | 30; 30 | 35; 30 |
| Native format through the root | 133; 128 | 95; 116 | 86; 84 | 77; 77 | 84; 78 |

The sleep cost the exports a fifth to a third of their speed, and is not kept. `runtime.Gosched` is no yield to the poller, since Go takes the goroutine back before it polls.

The last row stayed slow because most of its work is in the links' goroutines, which encrypt and decrypt. When those yielded too, writes fell to 36 ms, but small queries stayed at 77: their messages stood behind the frames of a goroutine that had just yielded.
So large frames now move to a second connection, and only that one yields. That gave 45 and 46 ms.

Two constants were wrong at first. A stream counted as bulk after 10 ms, so a query of 20 ms yielded too, and took five times as long on one core; it is now 50 ms, and storage tells a small query by its samples.
And beside unrelated busy programs each yield gave away a whole turn, so a slice now lasts a twentieth of the last wait, if that is longer. With a sixth, many streams together took too much. Smaller batches for the formatters of ndjson gained nothing.

## Full links

The bound's target beside writes was 8 ms. In the simulation, a fixed target of 0.5 ms met the aims for the queue, but filled a link with jitter only to 0.66. The target is now 0.4 ms, plus the jitter that the probes themselves show, up to 8 ms, plus an eighth of the path's round trip.

| Simulated link | Queue's 99th percentile before, ms | Now | How full now |
|---|---|---|---|
| 100 Mbit/s | 41 | 10 | 0.97 |
| 1 Gbit/s | 9.1 | 1.8 | 1.00 |
| 10 Gbit/s | 4.0 | 0.9 | 1.00 |

A real link did not confirm this for a whole night. With all traffic, uploads included, in one queue of 1 Gbit/s on loopback, writes took 54 to 56 ms at the median, against 33 to 42 with 94bc2de8, and 90 to 95 ms at the 99th percentile with both. Without a night they took 9 and 16.
We take the uploads for the cause, since they pass no bound, but did not measure that apart.

We guessed that a starved worker takes its own wait for a core for a queue, and closes its bound. Adding the lateness of a timer to the target changed nothing, since the bound had stayed at 2 MB without it.

## Silence that is only load

On [the fleet](where-the-time-goes.md), 341 tasks were ended because their root or driver seemed silent, at all times of a night and on many servers. A longer timeout would break the promise on cancellation for every job. So the first false alarm now ends the watch for that job alone.
A worker's streams are not watched at all, since its root ends them if it freezes. That saves a timer and pings on each of its 1,600 links. Neither change has run on a fleet. Rivals of slow tasks stay: in those logs they won more often than they lost.

## Probes behind a herd

[Earlier](a-herd-waits-for-its-answers.md#what-is-left) we thought that there is nothing to peek at under TLS. But the fifth byte of a connection ends the length of its ClientHello, which differs from program to program, and a herd is many copies of one program.
So the gate queues waiting sockets by their first five bytes, and the queues take turns. A socket reserves 10 KiB and not 168, since a client sends nothing beyond its hello, or beyond its stated `Content-Length`.

6,000 senders connected at once with TLS to a root of 2 GiB on one core, and a probe came every 0.2 s. In two runs the slowest probe took 6.6 and 5.5 s before, and 0.34 and 0.36 s now.

One case remains. A probe with the same TLS library as the senders is served next only while it is the newest, so one that comes in the midst of the herd's arrival waits for up to twice as many senders as came after it.
