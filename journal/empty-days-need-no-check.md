# An empty day needs no check

A sample that is older than its series' newest is compared with every segment that overlaps it. A fault test sends 1,300 series over 10,000 days in random order to nodes of 64 MiB.
They took 3,000 to 14,000 samples a second, so the test had been cut from 13 million samples to 2. [Periods](a-segment-for-each-day.md) made it worse, since segments of up to four periods overlap each day.

`BenchmarkShuffled`, 300 series over 10,000 days in 18 MiB, with the files in the page cache. One run each, on a busy machine:

| | Samples a second | CPU a sample |
|---|---|---|
| Commit a9136c6 | 87,000 | 14 µs |
| Periods | 40,000 | 29 µs |
| **Periods, and a bit for each series and day** | **276,000** | **8 µs** |

A Bloom filter of series and times would serve any random order, but needs a byte for each sample: 13 MB here, of a store's 18. The bits are exact, and take 2 MB.
A segment's bits are filled in only after enough lookups in it have found nothing to pay for that work. So a node that takes only live writes keeps no bits.

With real processes, the 13 million now went in within 4 minutes 36 s, on a machine with six times more work than cores.
Many samples of one day in random order gain nothing, and still cost a read in each segment of that day.

## Samples from the future

A live write skips the check if it is later than its series' *bound*, a time that none of its saved samples exceeds. Two things let one series that was ten years ahead raise the bounds of others, whose writes then cost 8 to 10 times as much for good:
a series with samples out of order took the newest time of the whole memtable, and new series inherited old bounds when the table of bounds grew. Now such a series takes the time of its own newest sample, and a new series starts with a bound of zero.
