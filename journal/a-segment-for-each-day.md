# A segment for each day

A scan held a cursor for each segment, so the store kept to 45 and merged neighbouring days beyond that. Nobody had run it for a year. After 400 days they lay in segments of 144, 136 and 40 days.
Expiring one day rewrote 143, for which a disk with a third free has no room. Each day wrote 35 days' worth of data with a retention of 90 days, and 272 with 365.
A restore comes series by series, so each of its segments held every day from the start, and nothing ever split one. And a cursor's size was reckoned from the longest key, so one series with 30,000 bytes of labels lowered the bound until 40 days became 9 segments.

The cause was the bound on cursors, so we took that away first, and then chose a layout without it.

## The layouts

`TestAYearOfWrites` writes 400 days of 60 series live, with 180 late samples and one replacement a day. `TestARestoreEndsInASegmentForEachDay` sends 400 days of one series after another. Both count bytes on a disk in memory.

| Layout | Days' worth written a day, keeping 90 and 365 days | Peak size, over the size of the data | What expiring one day and editing another write, after a restore | |
|---|---|---|---|---|
| At most 45 segments (commit a9136c6) | 35 and 272, without any edit, with 100 series | | Every segment | Replaced |
| The same, but large segments of many days merge only when that bound forces it | 66 and 116 | 1.11 and 1.14 | 340 days' worth | Seven lines; tried, and not kept |
| Every seal writes a file for each of its days | | | | Not built. A restore would write 400 files at each seal, and so would 400 late samples. |
| A store for each day, each with its table | | | | Not built. It writes each key again every day, and a series' number would depend on the day. |
| **Periods of 1, 16, 256 and 4,096 days** | **5.8 and 5.7** | **1.01 and 1.02** | **Under one day's worth** | Built |

The periods are a buffer tree. A segment belongs to the shortest period that holds it, and is merged with the others there. When a period's segments have grown, they are split into the periods below.
So live samples go straight to their day, late ones wait until moving them is worth it, and a restore or an old store is only a period that is too large. One kind of job does all of it: merge these, and cut the output at these times.

| Rule | Why |
|---|---|
| While writes are spread over many days, a period is split when it reaches a 24th of the store's size. Otherwise it is split at an eighth of a day's size. | By calculation, the smaller limit during a restore would make about 100,000 small files. The restore above writes 5.1 times what it holds, and peaks at 1.06. With a limit of a 16th, splitting an old store peaked at 1.12. |
| A period under 256 KiB stays whole, and beyond 1,024 segments the smallest days are packed. | 10,000 tiny days must fit a node of 64 MiB. At 64 KiB, 3 MB of samples became about 250 files. |
| A segment records the days in which it holds replacements. | Late samples and a replacement share a seal, whose segment overlaps every day. Without that record, every day would be searched for replaced samples, and rewritten if it had a late one. |
| The manifest is compressed, which makes the format's version 3. | It is written whole at each change, and now lists hundreds of segments. It takes about 60 KiB a time with 365 days. |

Packing and splitting can undo one another for ever. We found that by running the model test with the limits made tiny. So a pack takes all that lies in its period, and stays below half of what would be split.

**A full node writes more than this test.** It seals 68 times a day, with only 21 samples to a chunk. `BenchmarkLive` with a tenth of its series and memory writes 9.2 bytes a sample and keeps 1.62, which is 5.7 days' worth before any edit. An edit adds the day that it touches.
Merging eight segments at a time, and not four, would bring that to about 4.2, by calculation, but leave up to 15 segments for the nightly export to read. We kept the limit of five segments.

**An old day reads like a recent one.** Real processes took 400 days of 1,500 series (`sluice-bench export --stored-series 1500 --stored-days 400`), and had a segment for each day five minutes later.
A cold export of a day near the start took 59 ms (48 to 82), and of one near the end 57 ms (40 to 70). Those are nine turns on a busy machine, and include starting the client.

## Scans without a bound on segments

- A reader takes a series through *windows* of a few days, so a piece costs a look at six segments or so, and not at 400.
- Its cursors share 1 MiB of buffers. One that has lost them keeps its place, and reads one page to go on.

A scan of some days never runs short. A scan of all time pays: over 400 days it takes 5.3 µs of CPU for each series and day, where six large files took 1.6 (`BenchmarkAllTime`, 300 series, medians of three).
That is 4 ns a sample, in an export that takes about 12 in all. With one sample a day it is 1.0 µs against 0.6.
Files stay open, two descriptors each, since the number is bounded and an open file needs no care when a merge removes it.

## A segment that is larger than the free space

An old store may be one segment. Splitting it in one go needs room for all of it.

| Option | |
|---|---|
| Wait for room | Retention frees nothing meanwhile, so the room never comes. |
| Move one range of days at a time | Nothing is freed until the last, since days are spread all over the file. |
| Move the last series, and truncate | The directory's root is at the end. |
| **Move the first series, and punch a hole** | Built. All that a later series needs was written after its first chunk. |

The rest of the segment becomes a new file, which is a hard link to the old one. A snapshot or a scrub that has the old file open sees no change, since the hole is punched only after the last of them has closed it.
A CRC is linear, so the checksum of the rest follows from those of the whole and of the front.

With real processes, commit a9136c6 had left 200 series of 400 days as one segment of 159 MB. Four minutes after the upgrade there were 400 segments, `du` had peaked at 1.07 of the start, and the export's checksum was the same.
A store of the first release went the same way after its migration, with a peak of 1.04.

On a busy machine, the splits outran the merges of the small segments that they leave, and the test's disk peaked at up to 1.12. So except during a restore, a split now waits for the merges that are due. Eight runs then peaked at 1.07 to 1.08.

## Colocation

[Excerpts](excerpts.md) have since replaced these halves.

The nightly 2% is scattered, so a cold export reads a page of every segment for nearly each series. With `colocate`, each day is written as two segments, and the manifest says which half each is.
It names the selectors by a hash. Under any other selectors a segment may hold any series, so a change, or a copy from a peer, can cost only time.

`BenchmarkLive`, a day of 190,000 series in 90 MiB, medians of three on a busy machine:

| | CPU a sample | Files written a sample | Cold 2% at midnight | Read for each byte of its result |
|---|---|---|---|---|
| Commit a9136c6 | 594 ns | 9.41 bytes | 0.26 s | 9.0 |
| Without `colocate` | 561 ns | 9.19 bytes | 0.31 s | 12.6 |
| With it | 570 ns | 9.20 bytes | 0.08 s | 1.9 |

The first row's day happened to end in two segments, and the second's in four.

## The last merge

The merge that makes a finished day one segment costs four times as much as the nightly export does below the roots. It began on every node at midnight, when the export does. Now each replica waits one to six hours, by a hash of its shard and number.
Then it rests as long as it works while writes come, and nine times as long while a scan is open. We did not lower its thread's priority: the collector stops all threads, and would wait for a starved one.
