# A local day from a full node

The nightly job takes a scattered 2% of a node's series, for a day in Oslo, just after its end. That range cuts two days of UTC, and the second is still in four or five segments.
With 1.9 million series and a cold cache it took 8.0 to 8.9 s, and read 2.8 GB for 73 MB. The goal was 0.3 of that time without `--colocate`. **It was missed:** the export takes about half.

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

So the disk is now the limit. Each series needs a read in each large segment, which brings at least 4 KiB where about 1 KiB is wanted. Both replicas also read nearly all of every segment's pages, which list its chunks.

## What was not built

| Option | Why not |
|---|---|
| The leaf asks for whole days, and cuts them itself | The witness would read no chunk of the first day, which is about a fifth of the requests. But the link would carry that whole day for its last hour: twice the bytes, also when the disk is warm. |
| Cut stored chunks at 22:00 and 23:00 too | It serves one time zone, and triples the pages that every scan reads. |
| Keep the current day in fewer segments | Each sample would be written again several times a day. |

What avoids the requests is to store the 2% together, which is `--colocate`.

## Real processes

`sluice-bench night --shards 1 --leaves 1 --mids 0 --series 500000 --stride 60`, on the same busy machine. The three clusters took turns three times, and every answer was checked.
Reads are those of all three replicas, with their scrubs and merges.

| | Commit a9136c6 | Now | With `--colocate` |
|---|---|---|---|
| Export | 2.01 s (1.77 to 2.23) | 1.09 s (0.77 to 1.15) | 0.23 s (0.22 to 0.29) |
| Storage's CPU | 1.48 s | 1.03 s | 0.34 s |
| Read | 654 MB | 532 MB | 106 MB |
| `sum by (region)` of the same series | 2.29 s (1.90 to 2.51) | 0.91 s (0.73 to 0.95) | 0.22 s (0.21 to 0.26) |

A second round, with 700,000 series and five turns, was worse. That day's three segments of middling size were each read whole, and the machine's load was about 70.

| | Commit a9136c6 | Now | With `--colocate` |
|---|---|---|---|
| Export | 3.05 s (2.48 to 4.11) | 1.73 s (1.64 to 1.98) | 0.59 s (0.42 to 1.55) |
| Read | 1,041 MB | 1,161 MB | 157 MB |
| The sum | 2.68 s (2.51 to 4.13) | 1.86 s (1.74 to 2.02) | 0.48 s (0.39 to 0.55) |
| Writing, for a sample on a replica, once | 44.1 ns, 4.81 bytes | 45.2 ns, 4.87 bytes | 45.9 ns, 4.88 bytes |

The full 1.9 million series were not measured again. With `--stride 30`, loading two such clusters side by side took over eight minutes on 32 cores.

A query looks back before its first step, so it cuts days as this export does, and needed no change of its own.
