# Bulk work at low priority

**Problem.** Beside an export that filled the cores, writes waited for seconds and small queries for 0.7 s. [Feedback rules](yielding-to-late-writes.md) had failed three times: they react late, and cannot tell a link's queue from busy cores.

**Decision.** The schedulers decide, and the pace is gone. Tasks run in workers, whose whole process has a low weight. Other long streams yield the core four thousand times a second while there are writes or small queries.

## Method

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

## Full links

The bound's target beside writes was 8 ms. In the simulation, a fixed target of 0.5 ms met the aims for the queue, but filled a link with jitter only to 0.66. The target is now 0.4 ms, plus the jitter that the probes themselves show, up to 8 ms, plus an eighth of the path's round trip.

| Simulated link | Queue's 99th percentile before, ms | Now | How full now |
|---|---|---|---|
| 100 Mbit/s | 41 | 10 | 0.97 |
| 1 Gbit/s | 9.1 | 1.8 | 1.00 |
| 10 Gbit/s | 4.0 | 0.9 | 1.00 |

We guessed that a starved worker takes its own wait for a core for a queue, and closes its bound. Adding the lateness of a timer to the target changed nothing, since the bound had stayed at 2 MB without it.

## Probes behind a herd

[Earlier](a-herd-waits-for-its-answers.md#what-is-left) we thought that there is nothing to peek at under TLS. But the fifth byte of a connection ends the length of its ClientHello, which differs from program to program, and a herd is many copies of one program.
So the gate queues waiting sockets by their first five bytes, and the queues take turns. A socket reserves 10 KiB and not 168, since a client sends nothing beyond its hello, or beyond its stated `Content-Length`.

One case remains. A probe with the same TLS library as the senders is served next only while it is the newest, so one that comes in the midst of the herd's arrival waits for up to twice as many senders as came after it.
