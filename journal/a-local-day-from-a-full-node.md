# A local day from a full node

The nightly job takes a scattered 2% of a node's series, for a day in Oslo, just after its end. That range cuts two days of UTC, and the second is still in four or five segments.
With 1.9 million series and a cold cache it took 8.0 to 8.9 s, and read 2.8 GB for 73 MB. The goal was 0.3 of that time, and 0.1 with `--colocate`. The export now takes [0.26 of it](#at-full-size). **The second goal was missed,** at 0.17.

## Where the time went

Until its day is merged, a piece lies in *fragments*, one in each segment. If the range cut a piece, both replicas decoded all its fragments.
A scan *announces* its next reads to the kernel, which then fetches them side by side. But the witness otherwise reads no chunk, so it announced none, and waited for five or six reads of each series in turn.

We timed two stores of 500,000 series in one process, as the data replica and the witness, with five segments in the range. The machine had 32 cores and a virtual disk, and other work on both. Each figure is three to nine runs.

| Step | Both, cold | CPU | Read |
|---|---|---|---|
| Before | 3.2 to 4.8 s | 2.5 to 3.2 s | 786 MB |
| Decode only the fragments that the range cuts, and announce those for the witness | 1.3 to 1.5 s | 1.1 to 1.2 s | 651 MB |
| **Announce from four goroutines**, since announcing takes the kernel more CPU than the scan's own work | 0.9 to 1.2 s | 1.2 s | 651 MB |

Pieces keep their borders and their sums, so replicas of the second release still agree with these.

## What did not help

| Tried | Result |
|---|---|
| Reading over gaps of 12 or 64 KiB, in place of 32 | 546 or 945 MB, and no difference in time beyond the noise |
| Pages four or six batches ahead, and announcing the directory too | The waits moved from pages to chunks, and the time stayed at 1.2 to 1.5 s. |

We took the disk for the limit, which at full size [proved wrong](#fragments-that-interleave). Still, each series needs a read in each large segment, which brings at least 4 KiB where about 1 KiB is wanted. Both replicas also read nearly all of every segment's pages, which list its chunks.

## What was not built

| Option | Why not |
|---|---|
| The leaf asks for whole days, and cuts them itself | The witness would read no chunk of the first day, which is about a fifth of the requests. But the link would carry that whole day for its last hour: twice the bytes, also when the disk is warm. |
| Cut stored chunks at 22:00 and 23:00 too | It serves one time zone, and triples the pages that every scan reads. |
| Keep the current day in fewer segments | Each sample would be written again several times a day. |

What avoids the requests is to store the 2% together, which is `--colocate`.

## Real processes, at a third of the size

`sluice-bench night --shards 1 --leaves 1 --mids 0 --series 500000 --stride 60`, on the same busy machine. The three clusters took turns three times, and every answer was checked.
Reads are those of all three replicas, with their scrubs and merges.

| | Commit a9136c6 | After these steps | With `--colocate` |
|---|---|---|---|
| Export | 2.01 s (1.77 to 2.23) | 1.09 s (0.77 to 1.15) | 0.23 s (0.22 to 0.29) |
| Storage's CPU | 1.48 s | 1.03 s | 0.34 s |
| Read | 654 MB | 532 MB | 106 MB |
| `sum by (region)` of the same series | 2.29 s (1.90 to 2.51) | 0.91 s (0.73 to 0.95) | 0.22 s (0.21 to 0.26) |

A second round, with 700,000 series and five turns, was worse. That day's three segments of middling size were each read whole, and the machine's load was about 70.

| | Commit a9136c6 | After these steps | With `--colocate` |
|---|---|---|---|
| Export | 3.05 s (2.48 to 4.11) | 1.73 s (1.64 to 1.98) | 0.59 s (0.42 to 1.55) |
| Read | 1,041 MB | 1,161 MB | 157 MB |
| The sum | 2.68 s (2.51 to 4.13) | 1.86 s (1.74 to 2.02) | 0.48 s (0.39 to 0.55) |
| Writing, for a sample on a replica, once | 44.1 ns, 4.81 bytes | 45.2 ns, 4.87 bytes | 45.9 ns, 4.88 bytes |

A query looks back before its first step, so it cuts days as this export does, and needed no change of its own.

## Fragments that interleave

The first run with 1.9 million series took 12.6 s, and read 3.3 GB. We opened two of its stores in one process, and counted each file's reads. The data replica was done in 4 s, and the witness in 15 to 16.
The witness had waited 86,000 times for chunks of segments that the range does not cut.

Merges chose segments by size alone. One merge had skipped a segment in the middle of the day, so a segment of 00:00 to 13:00 lay beside one of 08:00 to 23:00. Summaries of fragments that interleave cannot be added up.
So both replicas decoded every series whole, and the witness had announced none of that. All three replicas had such segments.

These are the two stores in one process, cold, on the busy machine. Each figure is two or three runs. Its load changed between rows, so each row has its own comparison.

| Step | The slower replica | Without the step | Read | |
|---|---|---|---|---|
| A witness announces all chunks, once it has to decode one series in 16 | 5.5 to 5.7 s | 15.5 to 16.4 s | 3.6 GB | Kept, for old stores and late samples |
| Announce the directory's leaves | 5.1 to 5.6 s | 5.5 to 5.7 s | the same | Kept |
| Read over no gap above 4 KiB | 5.8 to 6.6 s | 5.1 to 5.6 s | 2.5 GB | Fewer bytes, but slower: requests cost more than bytes. |
| Read nothing ahead of what was announced, since that waits for the disk | 3.6 to 4.0 s | 3.9 to 5.0 s | 3.5 GB | Kept. It costs about 13% more CPU, in system calls. |
| Batches of 1,024 series, or never checking whether the disk is still cold | 3.8 to 4.4 s | 3.9 to 5.0 s | the same | Within the noise |
| **Within a day, merge only neighbours** | 2.3 to 2.4 s | 3.6 to 4.0 s | 2.6 GB | Kept. The stores were written anew for this row. |

On those new stores, a scan without any of the other steps takes 3.2 to 3.4 s, timed in turn with the last row. Merging neighbours costs no writes: `BenchmarkLive` wrote 7.57 bytes of files a sample during the day, with either rule.

In the profile that is left, 71% of the CPU is in system calls: 46% to announce, and 26% to read. The scan's longest waits are now in the table of series, 0.7 s in about 700 reads.
A merged day of UTC takes 0.62 s and reads 0.54 GB, so most of the cost is that the day lies in five segments.

## At full size

`sluice-bench night --shards 1 --leaves 1 --mids 0 --series 1900000 --stride 60 --dir D --sluice BINARY`, with today's date as `--day`, on a quiet machine of 32 cores with a virtual disk. Every answer was checked.
A cluster takes 26 GB, so each variant took three turns with commit a9136c6, one variant after the other. Each turn started its cluster anew, eight seconds before. Reads and CPU are those of all three replicas.

| Median (range) | Commit a9136c6 | Now | Commit a9136c6 | With `--colocate` |
|---|---|---|---|---|
| Export | 12.75 s (11.71 to 13.40) | 3.26 s (3.01 to 4.00) | 11.58 s (10.99 to 12.86) | 2.00 s (1.58 to 2.09) |
| Read | 2.63 GB | 2.98 GB | 2.67 GB | 0.52 GB |
| Storage's CPU | 15.3 s | 13.8 s | 14.5 s | 3.2 s |
| `sum by (region)` of the same series | 11.59 s (10.20 to 12.71) | 3.23 s (3.17 to 3.65) | 9.91 s (9.31 to 13.12) | 1.06 s (1.00 to 1.24) |
| Writing, for a sample on a replica, once | 105 ns, 7.44 bytes | 110 ns, 7.36 bytes | | 104 ns, 7.31 bytes |

The first two clusters were written side by side, and the third alone. The day came an hour of each series at a time, and not a minute as live senders bring it.
Right after the writing, with no restart, the three exports took 16.6, 2.8 and 1.9 s.

With `--colocate` the export takes 0.17 of the time and reads 0.19 of the bytes, where the goals were 0.1 and 0.15. The table of series was not colocated, so each replica still read nearly all its pages of keys, about 60 MB. [It now has an excerpt](short-scans.md#an-excerpt-of-the-table).
The sum reads as much as the export in half the time, so about a second of the export is probably spent above the store. We have not profiled that.
