Replaced by [Parquet near its entropy](parquet-near-its-entropy.md) in how pages are compressed, and in the sizes and times of both forms.

# Cheaper Parquet, and which readers the default serves

Once the tree had vector code, the client was the costliest part of an export to Parquet: 6 to 8 ns a sample, of which decoding took 34%, the dictionary 13%, Snappy 11%, timestamps 10% and copies 8%.
`verify` took 17 ns, over twice the writing. And the default files fail in Spark 4.1 and fastparquet.

Unless it says otherwise, a figure is for 3 million generated series (4.3 billion samples) from `sluice up --shards 16 --leaves 8 --mids 2 --synthetic-series 150000000`, on an idle virtual EPYC with 32 threads.
Its disk took 1.5 to 2.1 GB/s, and by its decoding times it had no AVX-512. The first release and the new code took turns, three times; the first round had a noisy host.

| | First release: seconds | client's CPU-s | GB | New: seconds | CPU-s | GB |
|---|---|---|---|---|---|---|
| `--format none` | 7.2, 5.9, 5.1 | 25 to 27 | | 6.9, 5.6, 5.2 | 27 to 28 | |
| Parquet | 9.1, 7.9, 7.5 | 69 to 73 | 9.679 | 8.5, 7.7, 7.6 | 71 to 73 | 9.668 |
| `verify` | 17.0, 7.2, 6.9 | 140 to 188 | | 4.5, 4.2, 4.0 | 66 to 69 | |
| `--plain-values` | 10.3, 8.3, 8.0 | 80 to 86 | 12.45 | 10.3, 9.6, 9.3 | 126 to 130 | 9.50 |
| 24 samples a series, `none` | 0.99, 0.91, 0.90 | 3 | | 0.95, 0.87, 0.87 | 4 | |
| The same as Parquet | 2.7, 2.3, 2.3 | 10 | 0.439 | 1.3, 1.2, 1.1 | 9 | 0.321 |
| `verify` of that | 2.4, 2.2, 2.1 | 37 to 40 | | 0.6, 0.6, 0.6 | 7 | |
| `rate` of the energy counters every 5 minutes, `none` | | | | 2.1, 2.0, 2.0 | 2 | |
| The same as Parquet | | | | 2.2, 2.2, 2.1 | 5 | 0.641 |
| The same with `--plain-values` | | | | 2.3, 2.3, 2.2 | 10 | 0.522 |

**Without AVX-512 the day's export gained nothing.** The aim was 0.7 of the time, or 5.3 s there. The tree alone needed 5.2 s, and the disk alone 4.6 s or more.

With AVX-512 we have only a crowded machine's figures (load 190 on 32 threads), for 1 million series, in turn:

| | First release: seconds | client's CPU-s | New: seconds | CPU-s |
|---|---|---|---|---|
| `--format none` | 15.3, 13.3, 10.4 | 6.6 to 7.1 | 8.8, 6.8, 8.7 | 3.9 to 4.0 |
| Parquet | 13.4, 13.2, 11.2 | 18.6 to 19.5 | 10.7, 8.3, 9.9 | 15.6 to 16.2 |
| `verify` | 10.0, 8.4, 7.5 | 40 to 45 | 5.1, 4.7, 5.2 | 12.4 to 12.6 |

That is 0.63 to 0.88 of the time. **Wrong guess: that the integers would halve the encoding.** Parquet adds about 12 CPU-s to `none`, before and after, so the client's gain is the decoder's.
A profile of the client is led by the table's look-ups and misses, by copies of finished pages (into a column, a block, and the disk's buffer), and by Snappy. Each worker's buffers also grow by copying at its start.
The next things to try are pages written straight into an aligned block that goes to the disk as it is, and the dictionary in the first row below.

## From the chunk's integers

The encoder gets a chunk's integers in place of floats, and evenly spaced times as a start and a step. Such times cost a few bytes a series and no loop; others go through the vector loops. A dictionary index comes from a table of 65,536 integers at one scale,
and the hash table behind it sees each value once.

| Option | Verdict |
|---|---|
| A dictionary of every decimal from the least to the greatest, so that an index is a subtraction | 2.0 ns against 3.2 in an experiment, which had no fallback for a series that did not fit. Sparse values, a staleness marker or a second scale need the hashed dictionary beside it. Not built; the table's look-ups and misses are a quarter of what encoding takes now. |
| The table, after a pass that finds the piece's range | That pass was a tenth of the time without AVX-512. The figures without AVX-512 above were taken with it. |
| **The table, with the range checked in the look-up** | Kept |

## The default stays byte-stream-split

One form is read by DuckDB, pyarrow, Polars, fastparquet and Spark 4.1.2 alike, and all gave the same bits from it: plain values. With zstd in place of Snappy it is no larger.

| Bytes a sample for values | Split, Snappy | Plain, zstd | Times the CPU, roughly |
|---|---|---|---|
| Energy counters | 2.74 | 2.23 | 6 |
| Small counters | 1.83 | 1.60 | 7 |
| Floats with 51 noisy bits | 7.07 | 7.43 | 4.5 |
| Floats with 48 | 6.48 | 7.20 | 4.5 |
| The mix, with all columns | 2.23 | 2.20 | 2 |

As the default it would cost every nightly export 21 to 25% more time and 1.8 times the client's CPU, and make full floats larger than the first release did. It would help only Spark and fastparquet. Both fail at once with an error that names the encoding, and one already supports it in its unreleased source. So it stays behind `--plain-values`. If disks are the limit and cores are idle, it costs nothing; that is the case in which to decide again.

Timestamps stay in deltas under that flag, though the vectorized reader of Spark 3.2.3 lacks `DELTA_BINARY_PACKED`. Plain timestamps with zstd took a day of 50,000 generated series from 160 MB to 279,
and the client's CPU from 1.1 s to 3.7, for every user of the flag. Spark 3.3.1 reads the deltas, with the same counts and sums as DuckDB. So the manual names 3.3 as the oldest, and a setting of Spark's for 3.2.

We also worked out, and did not build, a zstd writer of our own whose sequences are all alike and so take no bits. Counters would take about 2.7 and 2.4 bytes, but zstd's shortest match is 3 bytes, which leaves floats at 8. The mix would be larger than before.

## Verify

It read each file twice through the page cache, once for the CRC. The library spelled out each row's label index and staleness flag, and JSON was parsed into a map for each series.
Now a row group is read once past the cache, the CRCs of row groups are joined by arithmetic, and labels are read as runs. That made it cheap to compare ids and label columns with the labels,
which only the CRC had covered. The library still decodes times and values, so they are checked by code that did not write them; that is most of what is left.

## Short series

These were the worst case: Parquet took 2.5 times as long as `--format none`, where PromQL's results took 1.06 times. The cause was [a batch that outgrew its block](tallying-side-by-side.md).
Labels are also turned into JSON a word at a time, and the timestamps of short series, which repeat each other, are compressed: 1.0 bytes a sample, from about 2.7 by calculation.
