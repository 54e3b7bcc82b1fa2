# Excerpts: a night that reads only what it sends

The nightly 2% is scattered over the keys, and a day in Oslo cuts two of UTC. At 1.5 billion series, cold storage read eight times what it sent, at 34 to 40 ns a sample against a floor of 2.4. With whole days it read 36 times as much.
`--colocate` helped only those who knew of it. The aim, from a job's second night on and with no flag, was 1.5 times the bytes and 8 ns. **The first is met. The second is not.**

## What to keep

A first trial on half a node, cold, for an export of 44 MB:

| Option | Read, MB | CPU-s | Verdict |
|---|---|---|---|
| Nothing | 1,582 | 2.32 | Witnesses read only two fifths of that, so a cheaper witness would not do. |
| The 2% in segments of its own, as `--colocate` had | 140 | 0.42 | Both replicas decode the day before for its last hour. It allows one selector, and a new one rewrites every day. |
| **A copy, cut at the job's midnight** | **50** | **0.22** | Chosen. "Stop dividing days into halves for colocate" removed the other. |

**An excerpt is a function of one file's bytes.** It has the deleted and replaced samples too, and a scan gives it its file's place among the layers. So no edit, mend or salvage needed a rule for it; one line in the commit drops the excerpts of files that leave.
One merged file for each night would be quicker to read than seven or eight. We did not build it: it could be out of date, on two replicas alike, and nothing would show that. For the same reason the scrub checks only an excerpt's checksum, and does not compare it with its file.

**It is made afterwards, by a job.** Writing it during the seal would mean trying the selector on all 1.9 million keys, in seals, merges and mends alike, and a job for older files would be needed anyway. The price is a moment in which a night reads a file that has just been written.
A day of `BenchmarkLive` with 100,000 series, in turn on a busy machine, took 553, 545 and 528 ns a sample without excerpts, and 556, 568 and 504 with. That is 0.2% more in all, within a noise of 5%.

**Cuts are times, not times of day.** Each store computes them from the zone, so days of 23 and 25 hours need nothing. A stepped job adds the start of its look-back and the end of its last step. Jobs with one selector share one copy, with all their cuts.

**Wrong guess: an eighth of the bytes.** That was the first limit, and the first real run got no copy of its two largest segments. Its other series had a twelfth as many samples, so 2% of the series were a sixth of the bytes.
Meters that report every quarter of an hour beside some that do each minute are the same case. The limits are now an eighth of the series, and a third of a file.

**A job of most series keeps only summaries.** A copy would double the disk. But a tally of a local day decodes every chunk, just to split its summary. Pages without chunks cost 5% of the days in `scripts/bench-refresh`.
With 150,000 series, an unchanged Oslo night took 0.48 to 0.56 s to confirm, a quarter of its export. In one run with summaries it took 0.13 s, or 0.08 of the export.
Cutting the segments' own chunks at the border would cost about as much disk, but would make stored files depend on hints.

## Who learns

| Option | Verdict |
|---|---|
| Each store infers the job from its scans | The trial did. It misses the third replica and a new spare, and must guess the zone and what one job is. |
| An entry in each shard's log | 800 entries and a new kind of command, for something on which no answer depends |
| **The client states it, and the map's layout carries it** | Chosen. Every storage node already keeps the layout on its disk, so nights need no placer. |

The client tells at its end, so that the first night is no slower. The layout did not reach ordinary storage nodes before their next start, so two leaves now tell each.
The map remembers 16 jobs and serves four. With only four remembered, either four exports of an afternoon push out a night that has run once, or they keep it from ever showing that it recurs.

## The cost of a range

One shard of 1.9 million series as `sluice-bench load` leaves it at 00:15, with two hours a day of the 98%. The night is 52 million samples, in seven parts of excerpts. All ran on four cores of a very busy machine, so times vary by a fifth.
"Store" is one data scan and one witness scan for each range, cold, in one process: medians of seven. "Job" is `--in-cluster` with TLS, and counts all three storage processes, without their scrub: two or three runs.

| Change, by itself | Measured | Before, ns a sample | After |
|---|---|---|---|
| **Dense scans.** One that picks all of an excerpt's series asks for all its pages at once, and for each batch's chunks as one stretch. It evaluates no postings. | Store, 128 ranges | 8.1, in 32,000 reads | 6.4, in 11,600 |
| | Store, 500 ranges | 15.5, in 86,000 reads | 9.9, in 32,000 |
| A cursor parses a row's summary once. | Store, 128 and 500 ranges | 6.6 and 9.9 | 5.3 and 9.3 |
| **A slow reader's scan stays open while memory is plentiful.** The stepped job cost twice the raw one. Counting showed 1,100 scans for 128 ranges. | Stepped job, 128 ranges | 39.9 | 26.7 |
| Without excerpts, announced chunks up to 8 KiB apart are read at once. [An earlier try](short-scans.md#what-did-not-help) failed by reading gaps that had not been announced. | Store, 128 ranges, a 2% with 6 million samples | 436, in 330,000 reads | 374, in 178,000 |
| Failed: a window for each day, so that a piece asks only its own day's layers | Store, 128 ranges | 7.0 and 6.6 | 6.5 and 7.0 |

| The job at the end | Read, MB | Sent, MB | ns a sample |
|---|---|---|---|
| First night, 128 ranges, one run on shared cores | 2,333 | 128 | 110 |
| Later nights, with the default ranges | 124 | 118 | 11.3 (11.1 to 12.5) |
| Stepped | 130 | 119 | 13.2 (11.7 to 13.4) |
| Later nights, 128 ranges | 126 | 129 | 18.0 (17.1 to 18.2) |
| Stepped | 138 | 131 | 24.5 (22.4 to 26.1) |
| One request through a root | 109 to 126 | | 8.2 to 8.8 |
| The same, after 1,006 late readings and five corrections | 124 to 134 | | 9.6 to 12.5 |

In the first seconds after those corrections, storage read 290 to 650 MB during a night. That is about what the purge of the corrected segment reads, but we did not tell the two apart.

With whole days of all of 500,000 series, a night of 35 MB read 864 to 908 MB before excerpts, at 127 to 141 ns a sample. In one run each, the first night now read 850 at 126 ns, and a later one 35 at 14.
The stepped job's own first night, which lacked only its cuts, read 86. The excerpts took 2.1% of the disk.

## Where the rest goes

A profile of the storage processes in a job of 128 ranges, with the floors of [short scans](short-scans.md#where-the-rest-goes):

| Stage | Share | Floor, ns |
|---|---|---|
| Keys, rows, checksums and records, of seven layers on two replicas | 29% | 0.5 |
| Reading the page cache, and waiting for the disk | 12% | 0.15 |
| Starting the disk's reads, and making their pages | 9% | |
| Encrypting and sending | 13% | 0.8 |
| Go's scheduler, and its monitor thread | 15% | 0.5 |
| Requests, frames, garbage, and starting the processes | 22% | |

The store alone takes 5 to 7 ns, and about 10 within a job, where it shares four cores' caches with 32 tasks. A range costs it about 0.3 ms on each replica.
Not tried: keeping the excerpts' directories in memory, which are 5% of the profile; and mapping the files, where a fault would stop one of the node's few threads.
