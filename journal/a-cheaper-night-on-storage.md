# A cheaper night on storage

The aim was to halve what four jobs cost the storage nodes. **It is missed.** The night costs them 0.75 of what it did, a whole day 0.69, and 11 minutes of all series 0.72.
A selection without excerpts has gained nothing. What a witness sends has fallen to under half a percent of the result.

## Where the time went

Commit 94bc2de8, by `perf`, on four shards with TLS and six busy cores, for a day in Oslo. The figures are percent of all storage nodes' CPU. `perf` inflates the last two rows.

| | The night: 2%, from excerpts | A whole day | 11 minutes |
|---|---|---|---|
| Keys | 10 | 11 | 21 |
| Rows, chunks and records | 27 | 27 | 27 |
| Trimming the chunks that midnight cuts | 0 | 17 | 0 |
| Opening scans, and the layers between store and frame | 13 | 9 | 16 |
| Encrypting and sending | 20 | 15 | 16 |
| Go's monitor thread | 10 | 9 | 9 |
| Go's scheduler | 10 | 7 | 7 |

The floor is [2.4 ns a sample](the-roofline-of-the-night.md#the-floors): a program that only reads, checks, encrypts and sends the bytes.

## The result

Eight shards with TLS on eight cores of a quiet virtual EPYC, on a seed that nothing was tuned on. The two commits ran in turn, three times, and all trailers were equal. Each cell is storage's CPU in ns a sample:
the median, with the range of the turns. The night has 3 million series with two hours a day of the 98%, and the other days 300,000 whole series.

| | Commit 94bc2de8 | Now | Ratio | Over the floor | All nodes and the client |
|---|---|---|---|---|---|
| The night | 13.7 (13.1 to 14.1) | 10.3 (9.9 to 10.8) | 0.75 | 4.3 | 0.95 |
| With `--step 1m` | 13.9 (13.7 to 14.9) | 10.7 (10.4 to 12.5) | 0.77 | 4.5 | 0.72 |
| On 40 thin shards and 32 cores, about 90 series a scan | 38.1 (37.7 to 38.2) | 30.9 (30.5 to 33.0) | 0.81 | 13 | 0.97 |
| A whole day of all series | 14.5 (14.3 to 15.6) | 9.9 (8.7 to 10.0) | 0.69 | 4.1 | 0.88 |
| 11 minutes of all series, for each series | 2,700 (2,640 to 3,030) | 1,940 (1,850 to 1,950) | 0.72 | | 0.89; its time 0.90 |
| 2% without excerpts, warm | 53 (44 to 53) | 54 (53 to 57) | 1.03 | 23 | 1.06 |
| The same, cold; both read 405 MB | 174 (165 to 181) | 194 (189 to 197) | **1.11** | 81 | 1.12 |

The last column includes the query servers as they were at commit 1f2d7c11. After these runs we bounded the quiet reads, which seem to be the cause of the last row, and gave memtables the cheaper trimming. Neither has been timed.

## Each change by itself

One build had a switch for each change, and ran once with each turned off. The machine slowed by a fifth meanwhile, so each figure is storage's CPU over the query servers' in the same run, over that with all on. Under 1.1 is noise.

| Without | The night | A whole day | 11 minutes |
|---|---|---|---|
| **Joining plain series in the frame** (`read.Joiner`). A series without tombstones or overlaps takes one visit to each segment, and one copy of each chunk in place of three. | 1.25 | 1.21 | 1.54 |
| **Edges.** A job of most series gets a copy of the last hour of the day before, and reads no more of that day. | | 1.22 | |
| **Quiet reads.** What the page cache has is read by a raw call, which lets the monitor thread sleep. Its wake-ups fell from 3,300 a night to 1,000. Without excerpts the figure is 0.88, so they cost there. | 1.13 | 1.09 | |
| **Trimming on the chunk's own scale,** past the blocks outside the range. Alone it takes 1.2 µs for the last hour of a day, against 2.3. It serves every zone and every query. | | 1.07 | |
| **Blocks.** The witness sends one hash for a run of pieces. This also changes the query servers' CPU, so the figure is less sure. | 1.08 | 0.96 | 1.07 |
| Caching the directories' pages for ranges of keys | 1.01 | | |

The shorter steps through the table of series had no switch. An edge takes 6.4% of one day, which is 3.1% of a store of two. Writing it and the summaries takes 5 to 8 ns a sample, beside about 600 for a live write in the store.

## The witness

In the simulation of three sites, all that crosses between sites is now 0.11 to 0.37% of the result, for series of 11, 96 and 1,440 samples.

| Option | Verdict |
|---|---|
| Eight bytes for each piece | It needs no look-ahead, but is over 2% of any result with short pieces. Not built. |
| **A hash for each block, which the witness computes from its rows** | Chosen. It does not depend on how files are laid out, and a mismatch falls back on digests, for which all rules exist. |
| Sums stored in each segment, so that the witness reads no rows | Not built. They would not serve a range that cuts chunks, a memtable, or a narrower selector. The witness's scan is now a tenth of storage's CPU in the night, and a quarter for short series, which bounds the gain. |

Three things went wrong in the simulation:

- **Blocks of 16 KiB were larger than a small window's frames.** Each then used up its window, and a merge of 200 shards waited for one round trip after another. They now hold back 4 KiB at most.
- **A witness ends long before its data.** The roll call counted those ends as answers, took a general delay for a lost machine, and moved 60 streams. It now leaves them out.
- **A record every 20 ms** was too small to keep a slow replica's stream going over a long link. Blocks now wait 80 ms, as pieces do.

## Cold reads without excerpts

Each selected series of 2.5 kB makes the two replicas read 72 kB. Pages of rows, keys, and a page of 4 KiB for each of five chunks come to about 45, by calculation, so this layout cannot halve it.

| Tried, on one cold store | kB a series | Verdict |
|---|---|---|
| Reading over gaps of 8 KiB at most, in place of 32 | 54 | In the cluster it read 0.81 of the bytes, for the same CPU. Not kept: it makes more requests, and [was slower](a-local-day-from-a-full-node.md#fragments-that-interleave) on a full node. |
| Summaries and an edge of all series, for the zone of any job | 66 | Not kept. It would cost every cluster that disk. |

## Wrong guesses, and what stands in the way

We expected blocks to save much CPU. They save bytes, but the witness still walks the same keys and rows. We did not cut the segments' own chunks at midnight: that costs disk for the whole retention, and helps only files written after a job's first night.

The store alone now takes about 5 µs for a series of the night on both replicas, in ranges of 146 series, of which 1.6 are reading, checking and copying its bytes. That is 3.6 ns a sample, on a busy machine. One merged excerpt could save only a part of the other 3.4 µs, so we did not build it.
The rest is outside the store: a fifth in TLS and sockets, a fifth or more in waking threads, and on a small cluster a tenth in the survey. On thin shards a sample costs three times as much, so [fewer and larger scans](where-the-time-goes.md) are worth more than anything left here.

One lead remains. A scan takes two slow reads for a cold disk, and a busy machine makes them slow by preempting. Needless prefetching was 9% of the profile of 11 minutes.
