# A key is written once

The first store wrote every key again with each seal. At a Kestrel node's 1.9 million series the keys filled the head, so it was sealed every five minutes of data: 390 MB for 16 MB of samples.
One replica under a 2 GiB cap took 0.39 million samples a second, at 5.4 µs of CPU and 118 bytes of disk writes each, where VictoriaMetrics 1.79 took 3.2 million at 2.0 µs and 22 bytes.
The nightly 2% of four and a half hours read over 1 GB for 21 MB.

So keys go into a table, once, and everything else names a series by number. The question was how a file of samples is then ordered, and how a series is found in it.

| Option | For | Against | |
|---|---|---|---|
| In the order of numbers | Seals, merges and conflict checks need no keys. | Numbers come in order of arrival, and exports in order of keys. A full export becomes a random read for each series in each file: 8.6 µs cold, against 0.9 in order. | Not built |
| Numbers are places in a sorted table, one table a day | A file needs no index. | Each new series moves the others, or starts another table with files of its own. Renumbering has to be agreed through the log. | Not built |
| In key order, with an index by number | One look-up | Writing the index means sorting it, and a full export reads it at random. | Not built |
| **In key order, with one key for each page, and numbers within it** | Reads in order. Files and table are merged without regard to each other. | A seal or merge walks the table to learn the order. A conflict check needs the number's key. | Built |

A page has about 150 rows of 26 bytes, so the keys that remain are 4% of the index.

## What made it fast

Figures are from `BenchmarkLive` with 1.9 million series, on a machine so crowded that a cache miss took about 250 ns.

- **No pointers in the head.** A series is a 32-byte slot and a chain of 64-byte blocks, which hold the value's bytes as the leader encoded them for the log. A live sample takes about 5 bytes there and 6 in the log.
- **Misses are overlapped** by touching 64 series a link at a time. We had done so only for writes; the seal then spent 49 of its 61 s in misses. With the walk looking ahead, and consecutive numbers in consecutive slots,
  a seal fell from about 190 ns a sample to 130.
- **Keys are stored as edits of a neighbour.** Sharing only a page's prefix left about 135 bytes a key, and a scattered 2% reads nearly every page of them. A cold export of 2% read 540 MB; with the edits, and half the samples, 300.
- **A bound on each series' newest sealed time,** 4 bytes in memory, spares live writes the disk. A file's own range of time does not: seals fall in the middle of a minute, and one sample a century ahead would spoil it for all.
  The bounds are not saved. After a start, a segment is entered once the reads that this would have spared have cost as much.
- **New series are sealed after 131,072,** so the first scan can sort them, in 50 ms. The first store sorted them as they came, for 29% of its time.

## How many segments a day

The nightly export starts just after midnight, and pays for each segment of the day. A full node seals about 68 times a day. We simulated merge rules over 48 to 80 seals:

| Rule | Times that a sample is merged, before the day's last merge | Most segments at once |
|---|---|---|
| Four of a similar size | 1.9 to 2.2 | 8 |
| **The same, and the smallest whenever there are more than five** | 2.2 to 3.0 | 5 |
| More than four | 2.7 to 3.1 | 4 |

Each merge writes about 2 bytes a sample, and the budget was 20. Over 1,000 seals, as on a small node, a limit of five would merge each sample 8 times, and over 5,000 seals 26 times. So it lapses past 200.

## Cliffs that we found

| Shape, with the 18 MiB store of a 64 MiB node | At first | Cause | Now |
|---|---|---|---|
| A million live series | 38,000 samples a second | Each seal of 45,000 series made every key of the table, and looked for each in every input. | 98,000: a bitmap of the inputs' numbers skips the rest. |
| 100 series, a sample a day, in random order | 32,000 | Two reads in each segment for each sample | 132,000: a command's checks are sorted, and share pages. |

The first store took 163,000 on the first shape, in a run at another time: it wrote every key anyway, and never had to find one. That loss begins where the bounds no longer fit, at 500,000 series in 64 MiB, or 16 million in 2 GiB.

Random order stays bound by the disk once the segments' pages outgrow the page cache, since every sample must be checked in each segment that overlaps it. Those reads are now announced together.

Deferring checks nearly cost determinism. A sample waited for its check while its series' tail was folded, and a later rival then passed for new. Which replica did so depended on its memory.
The model test had not found it in 100 histories; reading the code did, and `TestAnItemNeverOvertakesAnEarlierOne` keeps it.
