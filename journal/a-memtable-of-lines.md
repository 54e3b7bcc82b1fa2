# A memtable of lines

## The problem

At fd531f7c a live sample cost a full shard's nodes about 2,030 ns of CPU over a day. The three replicas spent 382 of that applying it, 208 sealing it and 351 merging it.
Prototypes that took only evenly spaced decimals put the floors at 65, 36 and 27. The aim was 0.6 of the total.

- A series had a slot in a hash table, which led to blocks of varints. A seal parsed those into floats, and the encoder guessed their scale again.
- The bound on a replay sealed 1.9 million series every 23 minutes, and most of a seal's cost is for each series.
- A merge read each series' first chunk twice. That ended its read-ahead, so each series cost two system calls.

Figures are from a virtual AMD EPYC whose other cores were busy, unless they say otherwise. Runs differ by a fifth, and most were made once.

## The options

| For the memtable | Finding |
|---|---|
| Columns by minute | 29 ns to add and 23 to make chunks, but only for even decimals. |
| A line for 12 minutes, in an array by number, and a side list for the rest | 22 and 12 ns for even decimals. Not built: all that Prometheus sends would be on the side list, and numbers thin out with churn. |
| Keep the varints, and fuse the loop that applies | A spike took applying from 382 to 218 ns. Memory and seals stay as they were. |
| **Lines whose cells have widths of their own, behind a small index** | One form holds decimals, floats and jitter. A late sample is sorted in, so the leader gets exact newest times and single values. |

`BenchmarkFullShard`, in package `head`, adds 48 minutes of 1.9 million readings. In ns a sample:

| Order of series | Slots and blocks | Lines | In huge pages |
|---|---|---|---|
| By number | 72 | 31 to 37 | 34 to 40 |
| The same shuffled one each minute | 95 | 33 | |
| Shuffled anew | 101 | 80 to 85 | 51 to 62 |
| Shuffled anew, after long churn | 205 | 125 | |
| Making chunks | 30 to 39 | 13 to 19 | 14 to 16 |
| Bytes a sample | 6.9 | 4.2 | 4.3 |

## What each change gains

`BenchmarkLive` wrote a day of 29,680 series, with the bound on a replay divided by 64, so that it sealed as often as a full shard. In ns a sample on one replica, with the last merge:

| After | Apply | Seal | Merges | Bytes written before midnight |
|---|---|---|---|---|
| Nothing | 96 to 110 | 75 to 85 | 106 to 117 | 8.1 |
| Merging chunks as integers, read once | 113 | 79 | 57 | 8.1 |
| Lines, groups, and a seal every 45 minutes | 66 | 33 | 43 | 5.5 |
| Trying no table for values that fill their range | 50 to 57 | 29 to 34 | 30 to 35 | 5.5 |

Part of the gain in applying is that [the leader now compares](logging-what-was-accepted.md), for 62 to 68 ns. The day still ends at 1.62 bytes a sample.

Other traffic, before and after, in ns:

| Traffic | Apply, a sample | Scan of the memtable, a series | Its scattered 2% in 128 ranges |
|---|---|---|---|
| 150,000 grid series, 44 minutes | 191, 94 | 1,310, 920 | 3,940, 3,880 |
| Full floats with a second of jitter | 233, 91 to 117 | 2,260, 2,270 to 2,600 | 6,220, 3,780 to 5,090 |
| Made-up scrapes every 15 s, a quarter late | 213, 132 to 163 | 1,730, 1,820 to 1,930 | 3,350, 2,480 to 3,470 |

So a whole scan of floats or scrapes is up to 15% slower. Tails are twice as long now, and every scan encodes them.
A backfill went from 24 to 21 ns in all. A node of 64 MiB with 60,000 series, which seals about every minute, went from 3,640 to 2,010 ns, but wrote 78 bytes a sample for 69.

## New series and restarts

A memtable now takes 524,000 new series, not 131,000, so a burst leaves fewer tables to merge. Scans look at each unsealed key, so the next tick still seals one with over 131,000.
On a quiet machine, with one shard of 1.9 million series and all the other changes since fd531f7c, three runs of each:

| | fd531f7c | Now |
|---|---|---|
| A new series, all nodes | 38 to 46 µs | 21 to 26 |
| Ready after a kill of all nodes, with nearly full memtables | 5.5 to 5.7 s | 1.6 to 2.1 |

## Seals that rest

Fifteen replicas of 400,000 series each, and their query servers, shared 3 cores at 156,000 samples a second. All were made to seal at once.

| Writers' wait in each second, ms | Median | 99th percentile |
|---|---|---|
| No seal | 6 to 9 | 10 to 20; about 70 in 2 seconds of 30 |
| Seals at full speed, which took 6 to 8 s | 11 to 60 | 34 to 229 |
| Seals that rest for 19 parts in 20 | 5 to 9 | 10 to 22; 34 to 101 in 8 seconds of 45 |

The cause of the remaining peaks is unknown. A lower priority for the thread was not tried, since it does nothing between cgroups.
Freezing a memtable also walked all its series on the goroutine that applies. The seal does that now.

## The total misses its aim

One shard of 1.9 million series took 48 minutes from `sluice-bench send --churn 0`, at full speed and with TLS. The cluster and its senders shared 4 cores. Each commit ran once, and its export matched.

| ns a sample | fd531f7c | Now |
|---|---|---|
| Root | 530 | 449 |
| Three replicas, with their seals | 952 | 880 |
| A day's merges: three times the figure above | 334 | 96 |
| Sum | 1,820 | 1,430, or 0.78 |

In 18 minutes without a seal, the replicas now take 650 ns. Applying is 166 of that, the leader's preparing 117, its comparing 70, and its check against entries under way 58. Most of the rest is the log, the links and the kernel.
So the leader's verdict has taken back much of what applying gained. With 3% of the series new within 192 minutes, on 32 cores, the first 43 minutes cost the same as before: 1,740 to 1,950 ns then, and 1,690 to 2,020 now. They took 21 to 24 s then, and 25 to 31 now.

## What failed

- **Prefetching was meant to hide the misses behind the work. It does not.** Plain loads, a link at a time for 256 samples, took 57 to 59 ns, and prefetches 16 samples ahead 51 to 62. Huge pages gained more than either, so walks of the page tables seem to be the limit. On real nodes [plain loads won](where-a-live-sample-waits.md).
- **Applying is still over twice its floor.** With no misses at all it takes over 30 ns, and reading the command 16 more.
- Joining chunks without encoding them anew would make merges nearly free. It was not built, because the night reads the day before its last merge.
