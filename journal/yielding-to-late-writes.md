Replaced by [Bulk work at low priority](bulk-work-at-low-priority.md).

# Yielding to late writes

**Problem.** At full size, commit fd531f7c's cold night took 17 to 21 s alone, and 34 to 45 s beside 25 million samples a second, with 70% of the cores idle. Over five nights a task's output fell from 223 to 86 MB/s.
Any write or small query switched [the bound on the bytes in flight](a-bound-on-the-bytes-in-flight.md) to a target of 1 ms, and the bound kept its value for the next night. We suspected that it took the machines' jitter for its own queue.

The simulation of `link/inflight` agrees. One worker has 2.5 Gbit/s, and 100 senders are 2 ms away. A third of its messages get a random extra delay. The table has how full the link is, in four nights of 4 s in a row:

| Mean extra delay | No writes | Beside writes, old rule |
|---|---|---|
| None | 1.00 | 0.90, 0.92, 0.92, 0.92 |
| 3 ms | 1.00 | 0.75, 0.76, 0.77, 0.80 |
| 10 ms | 1.00 | 0.35, 0.41, 0.43, 0.41 |
| 30 ms | 0.98 to 0.99 | 0.15, 0.08, 0.04, 0.03 |

We meant to see that drift on a small fleet too, but the old code's nights took 99 s there, and only one ended.

## Who knows that writes are late

| Signal | Verdict |
|---|---|
| A write exists | The old rule. On 800 shards a write waits 0.55 s anyway, and was being guarded from 1 ms. |
| A leader's calls to its followers take longer than their best | A prototype took an export beside light writes from 2.07 s to 1.41, against 1.4 alone, but three of eight runs still took 2.2. It cannot see the root's link or cores, and blames the export for any delay. |
| A root's calls take longer than their best | It sees the whole path. But heavier writes are slower by themselves, and would hold exports back until the best had aged. |
| **A root's calls take longer than they do without a large result** | Chosen. Each reply says whether its node is sending one, so the root keeps the usual time from the other replies, and needs no pause to measure it. |

The root marks its next calls, and storage nodes pass that on in their answers to probes. Both marks use a header's free argument, so the last release ignores them.
A call is late if it takes 20 ms more, and adds a sixth to the sender's wait. A quarter of the recent calls must be, so one sick machine of many holds nothing back.

Small queries send no signal. Their times differ too much to have a usual one, and a dashboard must not slow the night. They get only the short queue that the bound always keeps.

## How to yield

The simulated cluster's cores are one queue, of which writes take two thirds. The aim is that calls take at most 1.75 times as long, while results get 0.08 of the cores or more.

| Calls' time (results' share) | 1 exporting server | 8 | 64 |
|---|---|---|---|
| The old rule, with calls of 1 ms and not 10 | 1.6 | 2.5 | 4.8 |
| Rest for a share of each 50 ms ("Try resting while writes are late") | 3.0 (0.21) | 17 (0.85) | 17 (1.00) |
| **Pace to a share of the rate at the first news** | 1.3 (0.08) | 1.5 (0.11) | 1.6 (0.13) |

With the old test's calls of 1 ms, the new rule lets them take 3.6, 4.5 and 4.3 times as long, since that stays within 20 ms. And a root that starts during an export takes the late time for the usual one: its calls then take 2.5 times as long.

Resting needs no estimate of any rate, which is why we tried it first. But each server still grants one bound in each cycle, and a few of those are all that the cluster can do.
The pace's rate is measured over 0.2 s. A result that met cold disks then was held to a fortieth of its speed, so the old floor of 3 MB/s stays.

We also guessed that the bound needs a filter against jitter, the least of four delays as in LEDBAT ("Pace results while writes are late, and try a filter for jitter"). The first table shows that it does not at a target of 40 ms.
The filter took the 99th percentile of the queue past 200 ms on a path of 150 ms, and with disks of 300 ms, where the tests allow 100.

**The pace alone wasted a slow link.** A test on real links of 80 Mbit/s found a night at half its speed. The bound's own queue, 24 ms at 1 Gbit/s, makes quick writes late. A tenth less would empty it, but the news outlasts the queue,
so the rate fell to a third, recovered, and filled the queue again. In the simulation the link was 0.61 to 0.73 full.
So for a minute after any news the target is 8 ms, and only then does the filter apply. A link of 1 Gbit/s is now 1.00 full, with a queue of 9 ms, and 0.97 with the first table's worst jitter. One of 100 Mbit/s is 0.91 to 0.98 full. The runs below, but for the last, came before that.

## On a small fleet

64 full shards lay on 15 virtual machines of 3 cores, with two workers' machines of 4 cores, TLS, and 1.9 million samples a second. The hosts were noisy: the same night took 17 and 28 s within minutes.
Our questions were whether the night still yields to jitter there, and whether a shorter queue helps small queries. Each figure is one cold night, or 8 to 15 s without one.

| | Night, s | Writes' 99th percentile, ms | One device: median, ms | Its 99th percentile |
|---|---|---|---|---|
| No writes or queries | 14.3, 13.2 | | | |
| No night | | 312, 169 | 67, 47 | 227, 144 |
| Both, with a target of 40 ms | 20.2, 16.1 | 365, 266 | 107, 93 | 294, 318 |
| Both, with 15 ms | 17.4, 16.7 | 246, 128 | 75, 65 | 358, 162 |

The machines became quieter between the two targets, as the second row shows, so that says nothing for 15 ms. The target stays.

## Where cores are the limit

800 thin shards ran on one machine of 32 cores, with 3 million series and 2.5 million samples a second, before writes were made cheaper. Alone, the night took 4.5 to 6.1 s. Three turns; the waits were recorded only in whole seconds.

| | Night, s | Writes' 99th percentile, s |
|---|---|---|
| The old rule | 19.4, 14.8, 15.0 | 3, 4, 2 |
| Never yield | 11.9, 11.8, 11.1 | 5, 4, 5 |
| Late writes, with the filter and a target of 15 ms | 23.2, 20.6, 19.9 | 3, 3, 4 |
| The same, without the filter | 19.4, 17.4, 18.6 | 2, 2, 2 |
| With the filter, and twice the allowance | 13.4, 13.8, 12.7 | 4, 3, 4 |

No rule can help there: a night that never yields takes 2.3 times as long, since the writes and their senders have half of the cores. Only cheaper writes give it more.

We then ran the final rule, with the cheaper writes, in three turns with the last release. **The night is faster, but writers are worse off than before,** and both aims are missed: 1.8 times for the night, and 1.5 for writers.

| | Night alone, s | Beside writes, s | Writes' 99th percentile, s (0.58 without a night) | One device's slowest, ms (about 80) |
|---|---|---|---|---|
| Commit fd531f7c | 7.2, 5.1, 4.9 | 14.5, 15.7, 16.1 | 3.8, 1.6, 1.5 | 162, 166, 128 |
| Commit b25a9792 | 5.0, 5.2, 4.6 | 11.7, 14.0, 11.5 | 4.4, 5.1, 2.4 | 703, 473, 600 |

Our guess is the onset. The night starts at full speed, and the pace needs over a second to matter. These 1,500 senders fall behind once a write takes 1.2 s, and then have a backlog.

### Three more attempts

A record by the second confirmed the onset: writers' 99th percentile was 2 s after the night's first second, and 5 s after six. We then tried stricter rules on the same shape, one night each, in this order:

| | Night, s (5.0 alone) | Writes' 99th percentile, s | One device's slowest, ms |
|---|---|---|---|
| As it is | 13.4 | 5.3 | 428 |
| The bound's target is always 2 ms, unfiltered | 17.4 | 2.8 | 288 |
| It is 6 ms | 15.5 | 3.9 | 183 |
| The pace halves in 0.15 s, once 8% of calls are late, and recovers in 8 s | 19.1 | 3.7 | 166 |
| No pace | 11.7 | 5.2 | 636 |

That is the best of three runs, and some nights began with the last one's backlog. In the other two the host was busier, and the senders never caught up: they fell 23 and 65 s behind, in one of them without any night.
So the writes alone are near that machine's limit, no rule comes near both aims, and each stricter one would cost [a fleet's night](a-fifth-of-the-night-on-all-shards.md#small-queries). We changed nothing.
