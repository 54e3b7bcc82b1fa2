Replaced by [A segment for each day](a-segment-for-each-day.md) in what becomes of finished days, and by [An empty day needs no check](empty-days-need-no-check.md) in random order.

# A key is written once

The first store wrote every key again with each seal. At a Kestrel node's 1.9 million series the keys filled the head (its samples in memory, now called the memtable). So the head was sealed into a file after every five minutes of data: 390 MB for 16 MB of samples.
One replica under a 2 GiB cap took 0.39 million samples a second, at 5.4 µs of CPU and 118 bytes of disk writes each, where VictoriaMetrics 1.79 took 3.2 million at 2.0 µs and 22 bytes.
Exporting the nightly 2% of the series from four and a half hours of data read over 1 GB from disk, for a result of 21 MB.

So keys go into a table, once, and everything else names a series by number. The question was how a file of samples is then ordered, and how a series is found in it.

| Option | For | Against | |
|---|---|---|---|
| In the order of numbers | Seals, merges and conflict checks need no keys. | Numbers come in order of arrival, and exports in order of keys. A full export becomes a random read for each series in each file: 8.6 µs cold, against 0.9 in order. | Not built |
| Numbers are places in a sorted table, one table a day | A file needs no index. | Each new series moves the others, or starts another table with files of its own. Renumbering has to be agreed through the log. | Not built |
| In key order, with an index by number | One look-up | Writing the index means sorting it, and a full export reads it at random. | Not built |
| **In key order, with one key for each page, and numbers within it** | Reads in order. Files and table are merged without regard to each other. | A seal or merge walks the table to learn the order. A conflict check needs the number's key. | Built |

A whole day then went in at 3.4 and 3.1 million samples a second, for at most 0.87 µs a sample on any replica. The second run wrote 18.3 bytes a sample to disk, the log included.

A page has about 150 rows of 26 bytes, so the keys that remain are 4% of the index.

## What made it fast

Figures are from `BenchmarkLive` with 1.9 million series, on a machine so crowded that a cache miss took about 250 ns.

- **No pointers in the memtable.** A series is a 32-byte slot and a chain of 64-byte blocks, which hold the value's bytes as the leader encoded them for the log. A live sample takes about 5 bytes there and 6 in the log.
- **Cache misses are overlapped,** by following the chains of 64 series together, one block of each at a time. At first only writes did that, and a seal spent 49 of its 61 s in misses. With the walk looking ahead, and consecutive numbers in consecutive slots,
  a seal fell from about 190 ns a sample to 130.
- **Keys are stored as edits of a neighbour.** Sharing only a page's prefix left about 135 bytes a key, and a scattered 2% reads nearly every page of them. A cold export of 2% read 540 MB. With the edits it read 300 MB, though that store had only half the samples.
- **A bound on each series' newest sealed time,** 4 bytes in memory, lets a live write skip the check on disk. A file's own range of time cannot do that: seals fall in the middle of a minute, and one sample a century ahead would spoil it for all.
  The bounds are not saved. After a start, they are rebuilt from a segment once the checks against it have cost as much as that rebuilding does.
- **New series are sealed once there are 131,072,** so the first scan can sort them, in 50 ms. The first store sorted them as they came, for 29% of its time.

## How many segments a day

The nightly export starts just after midnight, and pays for each segment of the day. A full node seals about 68 times a day. We simulated merge rules over 48 to 80 seals:

| Rule | Times that a sample is merged, before the day's last merge | Most segments at once |
|---|---|---|
| Four of a similar size | 1.9 to 2.2 | 8 |
| **The same, and the smallest whenever there are more than five** | 2.2 to 3.0 | 5 |
| More than four | 2.7 to 3.1 | 4 |

Each merge writes about 2 bytes a sample, and the budget was 20. Over 1,000 seals, as on a small node, a limit of five would merge each sample 8 times, and over 5,000 seals 26 times. So the limit does not apply beyond 200 seals a day.

## The cold export

The 2% of a whole day (38,000 series, 89 MB), scanned on one replica with a cold cache, on a virtual machine of 8 cores. At midnight the day was in five segments, three of them large.

| | Midnight | Merged |
|---|---|---|
| Ask for 512 series' pages, then their chunks, then read them | 2.2 to 2.5 s | |
| Three batches under way, so that asking and reading overlap | 2.2 to 2.5 s | |
| The same, with the calls to the kernel on other goroutines (commit 32e62ad) | 2.2 to 2.4 s, 1,108 MB read | 0.51 to 0.53 s, 380 MB |
| That, reading over gaps of 24 KiB and not 12 | 1.6 s, 1,507 MB | 0.51 s, 432 MB |

A scan's CPU time equalled its wall time, so we thought that the calls to the kernel were the limit, and moved them to other goroutines. The limit was the disk, at about 15 µs a request whatever its size: only fewer requests helped.
So one read now spans several blocks where they lie close, as they do before the day is merged. In a merged day that would only add bytes. The goroutines were removed again. The three batches stayed, so that the disk works while the result is sent.
Through a real network, the export at midnight took 4.1 s before these changes, and 2.0 to 2.8 s in a second run after them.

The first whole day was merged twice, for 1.6 bytes a sample: the tick that found it finished also froze its last samples, and the merge started before their seal.

## Cliffs that we found

| Shape, with the 18 MiB store of a 64 MiB node | At first | Cause | Now |
|---|---|---|---|
| A million live series | 38,000 samples a second | Each seal of 45,000 series rebuilt every key of the table, and looked for each in every input. | 98,000: a bitmap of the inputs' numbers skips the rest. |
| 100 series, a sample a day, in random order | 32,000 | Two reads in each segment for each sample | 132,000: a command's checks are sorted, and share pages. |

The first store took 163,000 on the first shape, in a run at another time: it wrote every key anyway, and never had to find one. That loss begins where the bounds no longer fit, at 500,000 series in 64 MiB, or 16 million in 2 GiB.

Random order stays bound by the disk once the segments' pages outgrow the page cache, since every sample must be checked in each segment that overlaps it. The kernel is now asked for those pages together.
Even so, nodes of 64 MiB on a crowded machine took 2 million such samples at only 13,600 a second, and had not finished 4 million after 220 s.
We also tried LevelDB's remedy, merging the segments in which lookups have cost more than the merge would. With 1,300 series over 1,500 days it gave 53,000 samples a second against 51,000, for twice the disk writes, and was dropped.

Sorting the checks means putting them off, and that nearly let replicas diverge. While a sample waited for its check, its series' newest samples could be compressed into a chunk.
A later sample with another value for the same time was then accepted as new. Whether that happened depended on the replica's memory.
The model test had not found it in 100 histories; reading the code did, and `TestAnItemNeverOvertakesAnEarlierOne` now guards against it.
