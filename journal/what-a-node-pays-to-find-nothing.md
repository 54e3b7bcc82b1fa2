# What a node pays to find nothing

## The problem

On the full tree, a day of ten series took 25 ms at the median, where the first release took 18. Such a query opens 1,600 streams on storage nodes, and all but 20 are empty. So its cost is what a node spends
before it has read anything, with caches that other processes have just emptied.

Profiles of all 240 storage nodes of 80 shards, merged, showed 52.8 s of CPU for 1,800 queries, against the first release's 37.1. System calls were the same. The difference:

| CPU seconds; the rows overlap | First release | Before this change |
|---|---|---|
| Decoding the request | 2.4 | 8.8 |
| Growing the goroutine's stack | 2.6 | 5.2 |
| Opening the store's scan | 1.2 | 7.0 |
| Collecting garbage | 1.1 | 3.9 |

Half of all bytes allocated were two objects: a selection with two bitmaps of 4 KiB, and a reader with two codecs.

## What we tried

44 shards of generated series, on a shared machine, so only CPU time is given: ms a query, the median of three runs in turn (`sluice-bench small`). Each row includes those above it.

| | Storage | All nodes |
|---|---|---|
| The first release | 13.0 | 24.4 |
| Before | 18.7 | 31.4 |
| A stream's goroutine grows its stack once, while that is empty | 17.3 | 29.4 |
| **Bitmaps and a mask's codec are made when first needed. A store without series prepares no selection. A scan that gets its memory at once sets no timer.** | 13.7 | 25.4 |
| A decoder by hand for the commonest fields of a request | 12.9 | 24.3 |

The last is in commit cc2f75e, and was taken out. It saves 4%, which is within these runs' spread, for 120 lines that [declare each field twice](requests-that-can-grow.md) again.
We had blamed CBOR most. But much of its time in the profile was the stack growing under its deep calls.

Generated series leave the stores empty, which flatters the change that skips an empty store. With 55,000 stored series on the same 44 shards, a query takes 32.9 ms of CPU (32.2 to 32.9), and on the first release 40.3 (40.0 to 41.3).

## On the full tree

1.5 billion generated series on one quiet machine of 32 cores. Three runs in turn, on commit e73c56e; the median, and the range. The aim was to be within 10% of the first release.

| A day of ten series, ms | Now | First release |
|---|---|---|
| The median of the first 150 after the start (`small`) | **20.4** (18.6 to 22.1) | 17.8 (15.7 to 25.6) |
| Their CPU | **528** (499 to 548) | 472 (431 to 589) |
| The median of 40 later ones, on the idle cluster (`crowd`) | 23.5 (21.9 to 24.0) | 23.1 (21.6 to 24.8) |
| The median beside 200 slow readers | 42.9 (41.4 to 68.6) | 50.5 (46.1 to 107.9) |
| The 99th percentile there | 137 (88 to 362) | 186 (148 to 447) |
| The slowest while they arrive | 266 (251 to 308) | 6,309 (5,251 to 10,585) |

The first row misses the aim by 5 points, within the runs' spread. We did not find out why it differs from the third. What is left of a storage node's profile is flat: its largest part of our own is decoding, at 12%.
