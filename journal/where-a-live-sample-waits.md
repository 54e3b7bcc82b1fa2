# Where a live sample waits

## The problem

Parsing, applying and sealing had each become two to three times cheaper in benchmarks. Yet a real shard spent as much on a live sample as fd531f7c, and took 2.3 million a second where that took 2.9.

The rig is one shard of 1.9 million series, with a root, three replicas and the sender on four cores of a virtual AMD EPYC. There is no TLS, and the series come in another order each minute, which is the worst case for the caches.
The machine's other cores were overloaded, and runs differ by 20%. So single changes are judged by their part of a `perf` profile of all nodes, or by counts.

## Three causes

**Cache misses did not overlap.** Applying prefetched 16 samples ahead, and those instructions alone took 260 to 300 ns a sample over the replicas. With a round every 36 ms they took 1,200 to 1,400.
Our explanation is that a prefetch waits for its walk of the page tables, which is long in a virtual machine and longer in a process that has slept, and that the work between two prefetches keeps the walks apart. No hardware counter confirms that.
A benchmark of one memtable, whose page tables stay cached, had shown no difference between that and plain loads. A loop of nothing but loads now takes the misses.

| ns a sample | Apply, three times | Compare | Apply, a round every 36 ms | Compare, likewise |
|---|---|---|---|---|
| Prefetches | 490, 530 | 124, 140 | 1,740, 1,980 | 445, 467 |
| Bursts of 256 loads in applying, under the lock | 363 | 138 | 1,010 | 516 |
| Bursts in both, and 1,024 samples loaded before the lock | 418 | 87 | 952 | 285 |
| **The same with 256** | 317 | 82 | | |
| The same with 64 | 305 | 91 | | |

With 1,024, the first use of a line was slow again. With 64, the lock changes hands four times as often. Applying now takes its misses before it locks the memtable, so that the leader can compare the next call meanwhile.
It has a cost: where series come in one order, `BenchmarkFullShard` went from between 46 and 60 ns to between 57 and 101, in two very noisy turns.

**Timer slack left cores idle.** Storage nodes had been given 1 ms of it, to calm the runtime's monitor. That saves 6 to 13% of the CPU with small rounds. But it also stretches the scheduler's own sleeps.
Changed on running nodes, the rate was 2.4 million a second with it and 3.0 without (means of six pairs, none of which favoured it; the run with slack always came first). It is again only for crowds.

**Three calls no longer filled the pipeline,** since comparing is a further stage. These are four turns with the files in memory, after the two changes above.

| | Million samples a second | CPU of all nodes, ns |
|---|---|---|
| fd531f7c | 2.93, 2.84, 3.51, 3.49 | 1,019, 1,113, 920, 941 |
| Three calls | 2.62, 2.54, 3.28, 3.05 | 980, 941, 849, 933 |
| Five calls (`maxWorkers`) | 2.74, 3.47, 3.37, 3.35 | 1,065, 789, 910, 927 |

Over 48 minutes of samples on a disk, a sample took 1,116 ns with three calls, and 1,515 in fd531f7c (once). That has the seals of those minutes, but not a day's merges.

## A round

With 2,000 samples every 36 ms, the three replicas together make these system calls in a round, under `strace`.

| Call | Before | Now | Least |
|---|---|---|---|
| Messages sent | 6 | 6 | 5 |
| Syncs | 3 | 3 | 3 |
| Writes to files | 6 | 6 | 3; the others save the commit index |
| Reads of the log | 5 | 5 | 0 |
| Reads of sockets, and polls | 33 | 34 | 10 |
| `statfs` | 11 | 3 | 3 |
| `futex` | 45 | 38 | 0 |
| Sleeps, mostly the monitor's | 52 | 48 | 0 |

Trimming no longer asks for the disk's room at each step, and a call or reply leaves without yielding first. Together they took a sample from 3,580 and 3,600 ns to 3,060 and 3,200.
The profile explains only about 100 of that, and the two shards' memtables were not equally full. Bursts for the recheck's marks took it from 64 to between 52 and 57 ns.

We had suspected messages that only carry the commit index. A follower commits as it accepts, so a round needs none.

## Where the rest goes

Of 1,030 ns at full speed: the root 330, applying 250, finding numbers and encoding 95, comparing 87, the recheck 57, the log 63, links 45, and the scheduler and its monitor 65. Parsing a command four times is 82 of those.

- **The verdict is still a seventh.** A bound on each series' times in the cache of numbers would spare the comparison its misses. It needs rules for new series, evictions and another leader's entries, and was not built.
- **A longer period** would make a middling cluster's rounds fewer. But senders that wait for their answers lose in proportion, and rounds cost a cluster of any size up to 800 shards the same few cores. It stays.
- **Zeros ahead of large appends** would spare a sync the file system's journal, and double what the log writes. It was not tried.

## The total, in three turns

One shard of 1.9 million series, numbered in another order than they are sent, took 47 minutes of samples with their seals, at full speed, with TLS and on a disk. All nodes and 128 senders shared four cores of a busy host.
A day's merges come from `BenchmarkLive` on a 64th of a shard that seals as often, times three. CPU of all nodes, in ns a sample:

| | fd531f7c | Now | Ratio |
|---|---|---|---|
| Root | 533, 495, 457 | 397, 403, 400 | |
| Replicas | 1,046, 999, 890 | 855, 870, 859 | |
| A day's merges | 453, 366, 357 | 153, 120, 108 | |
| **A live sample** | 2,030, 1,860, 1,700 | 1,410, 1,390, 1,370 | **0.69, 0.75, 0.80** |
| Repeated, in the memtable | | 1,020, 1,240, 990 | |
| Late, in the memtable | | 1,940, 1,740, 1,950 | |
| Repeated, sealed, while the indexes are built | 87,000, 86,500, 68,200 | 12,800, 10,200, 13,900 | 0.15, 0.12, 0.20 |
| Repeated, sealed | 31,200, 34,000, 28,500 | 5,500, 5,000, 5,100 | 0.18, 0.15, 0.18 |
| Late, sealed | 35,500, 36,700, 37,800 | 7,900, 7,400, 8,200 | 0.22, 0.20, 0.22 |

So a live sample misses its aim of 0.6 by about 270 ns, and a sealed late one just misses a fifth.
Splits, tokens, the longest gaps and the cache of results added nothing that shows: without a seal a sample took 1,039 to 1,178 ns before them and 1,056 to 1,079 after, and a replica's seals and merges 75 to 93 and 74 to 99.

Without seals, the root's handlers are 30% of the profile, applying 19%, preparing 9%, comparing and the recheck 6% each, links 10%, the log 4% and the runtime's monitor 4%. No function of ours exceeds 6%.
Three more attempts are in the commit "Try three tighter loops for live samples". None was kept.

| Attempt | ns, before | After |
|---|---|---|
| Find the ends of an item's three varints from one load. A command is read four times. | 17.2 to 19.5 | 15.9 to 17.1 |
| Scale a value with six places and strip the zeros, without a branch | 42 to 50 | 40 to 44 |
| Warm a memtable's lines without sifting out the absent ones | 57 to 60 | 55 to 60 |

Even with no verdict at all, the ratio would be about 0.67.
