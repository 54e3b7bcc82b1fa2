Replaced by [A key is written once](a-table-of-series.md#the-cold-export) in its sizes and figures, which are of the first store. Scans still ask the kernel ahead.

# Reading a cold disk

A scattered 2% of a store that was not in the page cache came at 15 to 24 million samples a second, for five to eight times the CPU of a whole day. We assumed that each scan waited
for one small read after another. But small reads alone, timed on the same disk, would have cost far less CPU than the scan did. The likely cause was the opposite: with 8 MiB of read-ahead, the
kernel took the reads for sequential and fetched most of every segment. That held for the witness too, since the index's pages lay evenly among the chunks.

Reads of 2,300 bytes, 115 KB apart, with read-ahead off, on a virtual disk:

| Announced ahead | None | 16 | 64 | 256 |
|---|---|---|---|---|
| µs a read | 70 | 13 | 8.6 | 7.1 |
| µs of CPU | 33 | 7.8 | 6.4 | 6.8 |

## The choice

| Question | Chosen | Why not the other way |
|---|---|---|
| How to overlap reads | `readahead(2)` for the next 64 series: their leaves, then their chunks | Goroutines with reads of their own need buffers, and a scan has 2 MiB. |
| When | After two slow reads in a row, and for one batch only | Always would cost a warm scan two more system calls a series. `RWF_NOWAIT` is exact, but Linux's alone and outside the file system that the tests replace. |
| The kernel's own read-ahead | A second descriptor, for reads of a full buffer | The advice holds for a descriptor, and scans of both kinds share a segment. |
| The index | Leaves in clusters of 256 KiB, read ahead like chunks | Without clusters the same code took 235 ms, against 192 with them and 719 before (600,000 series). |

Readers follow offsets, so segments without clusters are still read.

## Figures

A million series in 2 shards, on 8 cores. The builds took turns three times, with two to ten exports a turn. CPU is in ns a sample.

| Export | ms before | After | Storage's CPU before | After | All CPU before | After |
|---|---|---|---|---|---|---|
| 2%, cold | 1,382 (1,330 to 1,483) | **327** (313 to 335) | 62.2 | 20.5 | 79.7 | 35.6 |
| All, cold | 2,367 (2,320 to 2,394) | 2,074 (1,970 to 2,441) | 2.33 | 2.02 | 10.0 | 9.7 |
| 2%, warm | 84 (74 to 94) | 84 (73 to 97) | 4.96 | 4.89 | 15.7 | 15.8 |
| All, warm | 1,893 (1,800 to 2,049) | 1,816 (1,760 to 1,896) | 1.51 | 1.42 | 9.4 | 9.2 |

The four nodes that read share one disk, which its host may have cached.

## What did not help a warm, scattered scan

A third of storage's CPU there is the reading of index leaves, on both replicas, and much of that is misses of the processor's cache in the kernel. Leaves of 1.5 KiB in place of 4, and reading ahead
over gaps of 2 or 20 KiB in place of 8, all stayed within the noise of about 8%. The smaller leaves made a cold scan a quarter slower.

In a store of 200,000 series the 2% costs 2.6 times a whole day's CPU a sample, as it did before. That export lasts 29 ms, and the query tiers and the client alone take 1.8 times the whole day's total.
