# Parquet near its entropy

With a real store, bytes set the night's time, and planners keep them for years. A byte costs SeaweedFS about 14 ns and a worker 3. The files had 2.25 bytes a sample, where the generator's noise needs 1.31.
On the fleet, cores are the limit too, so smaller files must not cost more CPU. The schema, the order and every bit stay, and so must the readers.

**The generated mix now takes 1.90 bytes a sample, and 0.83 of the time to decode and encode.** A scattered 2% of it, in which no two series share a device, takes 1.94 to 1.95, from 2.23 to 2.24.

Unless it says otherwise, a figure compares with commit 3d8839f on one core of a crowded Zen 5. Both encoders ran in one process, a row group each in turn, and a time is the sum of each row group's median.
Such ratios repeat to about 0.02 for the mix and 0.05 for the rest, while the times themselves drifted by half. All times include decoding and the checksum.

## What each change gains by itself

Each row takes one change out of the whole, which had 1.901 bytes and 0.83 of the old time. The two real sets are those [below](#real-readings), repeated; they had 0.711 and 1.180 bytes then.

| Change | Mix: bytes saved | Time added | Household, ETT: bytes saved |
|---|---|---|---|
| A Huffman code for each byte of a split value | 0.168 | 0.01 | |
| Matches in the byte of a counter that creeps | 0.140 | 0.12 | |
| Series with the same jitter share a page | 0.058 | 0.01 | |
| A Huffman code for packed indices, with the ranking | 0.053 | 0.05 | 0.148, 0.169 |
| The ranking alone | 0.040 | 0.02 | 0.051, 0.121 |
| Even series share a page | 0.010 | 0 | 0.020, 0.019 |
| Matches in the dictionary's own page | 0.007 | 0 | 0.004, 0.003 |
| A code serves for as long as it does well | −0.002 | −0.04 | |
| Values are written straight into their block | | −0.02 | |
| Four windows of integers, not one | | −0.01 | |
| A chunk's table is looked up in place of its rows | | 0; on ETT −0.11 | |

These were measured when they were made:

| Change | Gain |
|---|---|
| A window stays where it is. Before, phases with one and two decimals cleared it in turn. | Currents, a fifth of the mix: 6.2 ns to 2.4 |
| AVX2 for ranges, splitting, packing and codes | Without AVX-512: 1.12 of the old time to 0.86 |
| Pages of exactly 65,536 indices, and runs of whole groups | DuckDB's sum of the mix: 1.19 of the old time to 0.86 |
| A plane that echoes the one before, as those of tenths do, is one match | Victoria as it is: 5.02 bytes to 4.60 |
| No Snappy on one series' jitter | 0.02 of the old time |

**Own zstd frames.** The library searches and counts every byte; `--plain-values` shows what that costs. `format/zstdframe` lets the caller say what a stretch is like. It takes only the building
and describing of Huffman codes from the library, by its public functions. Its frames are fuzzed against the library's decoder, and tested against the reference program.

**The ranking.** A code for bytes finds little in indices of 9 to 14 bits, since they lie across bytes in many ways. But if the frequent values have the indices with the fewest ones, every bit is biased alike, wherever it lies.
The first page of a row group decides, so each later row still needs one look-up. These are bits a row, by the entropy of the packed bytes:

| Order of the dictionary | Household's power | ETT's HUFL | Generated voltage |
|---|---|---|---|
| Packed, without a code | 12 | 11 | 11 |
| By value | 11.36 | 10.94 | 10.92 |
| By frequency | 11.30 | 10.56 | 10.69 |
| **By frequency, to the indices with the fewest ones** | **10.63** | **9.77** | **9.97** |
| The same by digits of 4 bits, at a width of 12; more bytes for a reader to decode | 10.56 | 9.61 | 9.69 |
| An ideal code for whole values | 10.55 | 9.60 | 9.68 |

It suits least one peak among equally rare values, which takes 1.25 times its entropy.

## Real readings

These are the numeric columns of eight public sets, cut into series of 1,440. None has more than 36 series a column, so there are three forms:

- *As it is:* the whole set is one small row group.
- *Repeated:* each column fills a row group of 640 series.
- *Varied:* the same, but each series has its own gain, and is rounded again. We made these, to stand for a fleet of many different meters.

| Bytes and time, over the old | As it is | Repeated | Varied |
|---|---|---|---|
| UCI's household power, 26 days | 0.86, 1.12 | 0.83, 0.87 | 0.79, 0.86 |
| ETT's transformers, hourly | 0.94, 1.00 | 0.87, 0.89 | 0.93, 0.80 |
| NAB's CloudWatch metrics | 0.85, 1.39 | 0.75, 0.95 | 0.89, 0.98 |
| SKAB's pump rig | 0.93, 1.13 | 0.93, 0.56 | 0.89, 0.99 |
| A gas turbine, from skforecast's data sets | 0.88, 1.17 | 0.93, 0.83 | 0.87, 0.98 |
| Victoria's demand, from the same | 0.96, 0.95 | 0.94, 0.82 | 0.91, 0.99 |
| Valencia's air, from the same | 0.94, 1.07 | 0.72, 0.89 | 0.73, 0.92 |
| Solar power, from pvanalytics | 0.84, 1.35 | 0.92, 0.99 | 0.90, 0.92 |
| **Mean** | **0.90, 1.15** | **0.86, 0.85** | **0.86, 0.93** |
| Mean time with AVX2 only; and the worst | 1.07; 1.32 | 0.88; 1.03 | 0.96; 1.04 |

All eight had a part in the design. **A small row group is slower than before,** since ranking and compressing its dictionary are spread over few rows. Series of 24 samples take 1.10 of the time for 0.91 of the bytes, and
rates at steps of 5 minutes 1.18 for 0.85. With neither AVX2 nor AVX-512, the mix and two repeated sets take 0.99 to 1.02.

**Wrong guess: that a glance at a plane finds all that Snappy found.** Of 35 shapes that we made up, an uptime grew by 77%, series that come twice by 55%, noise with long pauses by 9%, and held values by up to 34%.
None of the real sets had shown it. Now a page is searched whole if its values stand, rise evenly or copy the series before, and wide indices form shorter runs. Only the timestamps of a week of hours are still larger, by 0.01 bytes a row.

## Readers

DuckDB 1.5 on one thread, in ns a row, old and new. Each is the best of five runs in turn, or of two for the last two columns.

| | Sum of values | The same, and a hash of the times | Hourly means by series |
|---|---|---|---|
| The mix | 4.7, 3.6 | 16.4, 13.8 | 41.3, 37.6 |
| The eight real sets, repeated: mean | **3.3, 3.8** | 14.8, 12.0 | 35.5, 33.8 |

A Huffman code costs DuckDB about 1 ns a byte. So **a scan of nothing but real gauges' values is slower,** by 3 to 32%. Without the code it would not be, but those files would not shrink at all.
A query that reads the times too gains more than that, since a page of timestamps for each series had cost 2 to 3 ns a row. `sluice verify` takes 13% more CPU, in the library's zstd.

DuckDB, pyarrow 25, pandas and Polars 1.44 get every bit of random files, in each run of the tests. Spark 4.1.2 read five files once, and as before refuses only split values.

That test found a fault in the old files. **fastparquet misreads differences of over 28 bits in silence,** which short series have if they span more than three days. Such a page is now plain.
That doubles all but the values of a week of hours, to 0.57 bytes a row. We first did it only with `--plain-values`, but a wrong time in silence is worse than those bytes. The same limit rules out a cheaper step back to the next series, which would wrap around to 64 bits.

## Overlapping dictionaries lose

A reading is near the one before it, but Parquet has no differences of floats. A trial build lists the sorted values in windows of 256 that begin every 16.
An index has a byte for its place, and three for its window, which zstd copies from the row before. It was taken out again, and the history does not keep it.

| Ranked, and overlapping | Bytes | Encoding, ns | DuckDB's sum, ns | With the times |
|---|---|---|---|---|
| The mix | 1.90, 1.77 | 3.4, 9.2 | 3.3, 6.9 | 10.4, 13.8 |
| Household, repeated | 0.71, 0.68 | 2.2, 9.7 | 2.9, 6.2 | 9.7, 12.7 |
| ETT, repeated | 1.18, 1.13 | 5.5, 19.0 | 3.6, 10.9 | 9.8, 17.7 |

For the mix, writing once saves 2 ns a sample in the store and the upload, and reading ten times costs 34 more. That holds even if the encoder, which was not tuned, cost nothing.
They would pay only for readers that get under 40 MB/s for each core (calculated).

## Each stage beside its floor

This is a profile of one machine's workers in a night on the fleet, in ns a sample. The whole worker took 12.0 in it. Two of the later changes to the encoder took about 4% off its time.

| Stage | Measured | Floor | How the floor is derived |
|---|---|---|---|
| Batching | 0.35 | 0.2 | One copy from memory |
| Decoding and the checksum | 1.1 | 0.5 | [The vector loops](vector-code.md), in the cache |
| Encoding | 4.7 | 1.5 | Straight loops, with no search |

**Decoding** spends 0.4 on unpacking, in calls of 128 integers that each set up their vectors and wait for cold bytes. Block headers take 0.15, dividing and the checksum 0.2, and the steps for each piece the rest.

| Where **encoding** goes | ns | Why it stays |
|---|---|---|
| Matches in counters | 1.1 | They save 0.14 bytes, which are worth 2.4 ns. A match has about 10 bytes, and each waits for the last. |
| Timestamps | 0.8 | The fifth that jitters is packed a block at a time, and Snappy reads each step back. |
| The dictionary's look-ups | 0.7 | A load for each row, after a pass that checks the range. |
| Splitting, and the other planes | 0.6 | |
| Packing and coding indices | 0.5 | |
| Labels and ids | 0.5 | 700 ns a series, in JSON, Snappy and the hash. |
| The dictionary's page, and assembling the block | 0.5 | Up to 0.2 of that was copying the values onto themselves, which has gone. |

These ran from `sluice up --shards 16 --leaves 8 --mids 2 --synthetic-series 150000000`, for 3 million series, on an idle virtual EPYC with 32 threads and no AVX-512. There was no TLS, and the store was the benchmark's sink.
The new code is an unreleased build from before commit 4bb6dd0. It also has [cheaper checks](a-crc-where-the-store-checks-it.md) and streams. Each cell is three runs in turn.

| | Old: seconds | CPU, ns a sample | New: seconds | CPU |
|---|---|---|---|---|
| `--in-cluster`; the query servers' CPU | 6.7, 5.9, 5.8 | 23.1, 19.8, 19.7 | 5.0, 4.8, 4.8 | 13.9, 13.9, 13.9 |
| To local files; the client's CPU | 9.9, 6.9, 6.5 | 16.3, 14.9, 14.3 | 6.5, 6.1, 6.2 | 12.7, 12.5, 12.8 |
| The same with `--plain-values` | 9.4, 8.4, 7.9 | 28.5, 26.6, 25.7 | 8.3, 7.6, 7.8 | 25.1, 24.0, 24.5 |
| `--format none` | 5.2, 4.5, 4.5 | 5.0, 4.8, 4.7 | 4.5, 4.3, 4.3 | 4.7, 4.5, 4.6 |
| `verify` | 3.7, 3.4, 3.4 | 13.1, 12.2, 11.6 | 3.4, 3.2, 3.9 | **14.6, 13.4, 13.7** |
| `BenchmarkEncode` of the mix, on one core | | 7.5, 7.2, 7.2 | | 6.4, 6.1, 6.2 |

With AVX-512, on the crowded machine and 4 shards, the query servers took 15.6, 15.6 and 15.6 ns, and now 10.8, 9.9 and 10.1.

## What did not pay

| Idea | Why not |
|---|---|
| A dictionary of every integer in a range, so that an index is a subtraction | Not built. The ranking needs a look-up anyway, and sparse values a pass that finds the used ones. |
| Pages of 64K split values, or of 16K | 0.006 bytes and 2% of the time less, for 0.8 MiB more; or 0.012 bytes more. |
| Counters' matches of at least 4 or 8 bytes, in place of 6 | Up to 11% larger, and about as fast. |
| Skipping through unmatched bytes as fast as Snappy does | 0.008 bytes more, and series that come twice are missed. |
| A search of every plane that mostly moves by little | Up to 4% smaller on real readings, for up to a fifth more time. Now it must also rise. |
| One width for all parts of a block of timestamps | No faster. |
| A list of the hash table's misses, in place of a mark for each row | Slower on small dictionaries, probably since each store's address waited for a load. |
| Keeping encoders from task to task | Not built. Their fresh pages are under 1% of a worker's profile on the fleet. |
