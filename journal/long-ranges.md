# A year of minutes, the first time that it is asked for

On long ranges Sluice ran at 0.5 to 0.9 of the speed of a single VictoriaMetrics. Two causes were bugs: [a year cost three times its months](bugs/a-year-cost-three-times-its-months.md),
and [overlapping ranges were searched at every step](bugs/overlapping-ranges-were-searched-at-every-step.md). This entry has the rest. [Repeated questions](remembering-results.md) have their own.

**The floor.** A year's hourly peaks of 200 series are 73,000 chunks and 142 MB. Each chunk is read, sent, received, decoded and checked, and a second replica reads its summary.
On an idle core that is about 3.5 µs by calculation, so 0.25 CPU-seconds, or 65 ms on four cores. We began at 1.27 CPU-seconds and 440 ms.

**The machine** was a virtual Zen 5 whose other cores were overloaded. The same query took up to twice as long from one minute to the next, and the peer did too.
So the later rows below alternate two clusters on the same files and four cores. The others are one run after the other, and only roughly comparable. Unless a row says otherwise, the query is that one.

| Change | By itself |
|---|---|
| Minima, maxima and exact sums in AVX2; compensated sums of four ranges side by side; a copy for a selector over even samples | The root went from 445 to 262 ms of CPU, and for the peaks of a sum from 326 to 146. |
| Workers take series of any length | Not timed alone. The query then kept 2.5 cores busy. |
| A window of segments for each day, in place of six days | Storage: 781 to 738 ms of CPU |
| A leaf computes from the merge of its shards | 447 to 432 ms, and at best 443 to 355. Two replicas then read at once, but four cores were nearly full already. |
| Prefetching the next 16 days' cursors, and the next chunk | 304 to 263 ms; storage 574 to 503 |
| A first window of 128 KiB | One series' hourly means: 16.3 to 14.5 ms. Taken out again: in the simulation, a slow mid then cost an export 10%, not 5%. |
| A long range keeps its memory for the next series | `increase` over 180 days: 487 to 170 ms |
| A cold scan asks for all days of its first series at once | From an empty page cache, one series' year: 202 to 36 ms. The peaks of 160 series: 1,290 to 415. |

## What did not help

| Attempt | Result |
|---|---|
| No reading ahead, so that each chunk lands in a warm buffer | 466 ms against 343. System calls cost more than the cache misses. |
| Twice the reading ahead | Within the noise |
| Never judging the disk cold, in case a busy machine set that off | No change, so it had not. |
| A cold scan's advice to the kernel on other threads | 358 ms against 370, for more CPU |
| Prefetching the table of sums | Within the noise |

Our wrong guess was that storage would be cheap once pages were kept. It waits for memory instead: between two series, the state of 365 cursors leaves the processor's cache, and each part of it is found only through the one before.

## Where the rest goes

Storage spends 19% in `pread`, about 15% on its socket and on waking threads, 22% finding rows, and 7% copying. The root spends 31% decoding and checking, 23% in the window, and 12% on its sockets.
The peer reads one copy, in one process, in blocks of several days.

A shard's data still comes from one goroutine, and a query without an aggregation, or with a subquery, computes on one. So on many cores the peer gains more than we do. Two larger changes are left:

- **Compute the window on the storage node.** 24 values would travel in place of 1,900 bytes, which by the profile saves about a third. But storage would run PromQL, and the leaf could no longer check the samples against the witness's digest.
- **Cut a query by time,** into parts that run side by side on different replicas. Each part needs its own admission, and parts could wait for one another's tables.
