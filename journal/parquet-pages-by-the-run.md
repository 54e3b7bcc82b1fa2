Replaced by [Cheaper Parquet](cheaper-parquet.md) in its section on Spark. That entry also has later changes to the encoder.

# Parquet pages written by the run

Planners want a row a sample. Verified Parquet on disk should take at most 1.6 times as long as an export to nowhere, at 3.2 bytes a sample or less. The whole
tree spends some 22 ns of CPU a sample, which leaves about 8 ns for encoding. An earlier experiment had the libraries' row writers at 150 to 200 ns with eight label columns.

## Both sides

Method: `go test ./internal/format/files -bench Encode -cpu 1`, on 40 stretches of the nightly export (25 million samples), on one core of a shared virtual AMD EPYC. The
time includes 2.2 to 3.0 ns for decoding the chunks. Other work ran beside it, so ranges are given.

| Writer | mix: bytes | ns | noise: bytes | ns |
|---|---|---|---|---|
| parquet-go 0.34's `GenericWriter`, with dictionaries, delta timestamps and Snappy | 3.22 | 57 to 62 | 9.03 | 59 |
| Own pages, with the library's Snappy on values | 3.04 | 14.9 | 8.45 | 8.8 to 9.1 |
| Own pages, with Snappy that looks only at the value before | 3.01 | 8.8 to 10.8 | 8.45 | 10.0 to 12.2 |
| **The same, one store a counter, and skipping through noise** (one run) | **3.02** | **8.1** | **8.45** | **6.5** |

The first row is commit a82da90, "Encode CSV, Arrow and Parquet in independent blocks"; 93c319c, "Write Parquet's pages by the run, and read every table back", took it out. The benchmark is younger, and was run with that commit's `encoder.go`.
It is three times as fast as the earlier experiment suggested, with five columns and a newer library, but still costs more than twice the rest of the export.
A row writer hashes the labels of every row, and a series has 1,440 rows with the same ones.

The libraries still do the bit packing, the compression, the footer, and all reading, so `verify` checks our pages with code that did not write them.

## Choices inside

- **Values start with a dictionary, and a row group leaves it for good** at 48K entries, or when the first 4K show almost no repeats. Series are sorted by name, so a group
  seldom mixes kinds. Choosing by the series would suit mixed groups better, but readers are only promised this one way of falling back.
- **After the dictionary, values are split by byte.** At first they were plain, with a Snappy of our own that looked only at the value before. [Fewer bytes](#fewer-bytes) has the change.
- **A page of timestamps for each long series.** Delta blocks share a minimum, so the step back to the next series' midnight would widen 128 deltas to 27 bits: 0.3 bytes a sample, by calculation.
- **No bounds for `value` beside a NaN.** DuckDB sorts NaN highest, so a maximum that ignored it could hide rows.

## What the libraries cost every node

One binary runs as 2,841 processes. Linked alone into an empty server, parquet-go adds 3.5 MB of binary, 124 KB of heap at start and 1.6 ms; arrow-go's `ipc` adds 5.2 MB, 33 KB and 1.5 ms
(`GODEBUG=inittrace=1`). In the real binary, where they share dependencies, both together take about 1.5 ms and 128 KB: 4 CPU-seconds and 360 MB for the whole tree.
That did not justify writing readers of our own.

## A page for each series has a price

On an idle machine, 3 million series took 1.64 times as long as Parquet on disk as to nowhere (8.8 and 9.1 s against 5.4 and 5.5), with 26 of 32 cores busy. So CPU still counted. In the client's profile,
the library's delta encoder and the reflection in its Thrift encoder stood out, both because each series has a page of timestamps. The delta encoder also pads its last block with zeros,
which makes that block some 40 bits wide.

"Write Parquet's page headers and even timestamps directly" does those two by hand, in 60 lines that are tested against the library. The client went from 19.3 to 17.1 ns a sample, the files from 3.02 to 2.93 bytes, and the ratio
to 1.52.

## Fewer bytes

Counters and full floats [ran at the speed of the disk](parquet-past-the-page-cache.md). Byte-stream-split puts the bytes that they keep side by side. We had left it out for
[Spark's sake](#spark). DuckDB 1.5 and pyarrow 25 read the new files to the same values, and no more slowly.

The method is that of the first table, on a faster machine. Times are the best of three or more.

| Values after the dictionary | mix: bytes | ns | noise: bytes | ns |
|---|---|---|---|---|
| Plain, own Snappy | 2.93 | 4.4 | 8.36 | 4.4 |
| Split, own Snappy that finds repeated words | 2.45 | 4.0 | 7.45 | 4.9 |
| Split, the library's Snappy | 2.31 | 4.5 | 7.16 | 5.5 |
| **The same, and all timestamps packed directly** | **2.24** | **4.3** | **7.09** | **5.6** |

The second row is "Split the bytes of Parquet values that don't repeat". The library's Snappy costs more CPU, but these pages wait for the disk, and it is less code.

Other shapes of data, 400,000 jittered samples of each, showed two mistakes in that commit:

- **Wrong guess: a dictionary without hashing.** It found a decimal's slot by its digits, which never collide. But a hash in the same tight loop was as fast on the mix (4.0 ns against 4.3), and
  twice as fast on ratios, on multiples of 4,096, and after a first series of zeros. "Hash Parquet's dictionary again, and keep held values plain" took it out.
- **Floats that hold for about four samples** grew from 4.08 to 5.27 bytes, since splitting cuts each repeat in eight. A page in which most values repeat now stays plain, and takes 3.95.

A counter with two decimals went from 8.9 to 6.2 bytes. Series of 20 samples take 5.2, as before.

## Spark

Spark 4.1.2, as installed, read an export of one gauge and failed on the `value` column of a mixed one: its vectorised reader lacks byte-stream-split. Spark's source has had it since 2026 (SPARK-56894),
but we ran no later release. With that reader turned off, 4.1.2 gave the same figures as pyarrow. Polars 1.44 read every time and value to the bit.

| `BenchmarkEncode`, worst of three | mix: bytes | ns | noise: bytes | ns |
|---|---|---|---|---|
| Split | 2.24 | 4.3 | 7.09 | 5.9 |
| Plain, the library's Snappy | 2.89 | 5.8 | 8.29 | 4.8 |

Going back to plain would charge every user those bytes, where the disk is the limit. A setting in Spark alone would fall on whoever reads the files, who may not run the export.
So splitting stays the default, and `--plain-values` turns it off.
