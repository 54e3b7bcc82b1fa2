# Parquet pages written by the run

Planners want a row a sample. Verified Parquet on disk should take at most 1.6 times as long as an export to nowhere, at 3.2 bytes a sample or less. The whole
tree spends some 22 ns of CPU a sample, which leaves about 8 ns for encoding. An earlier experiment had the libraries' row writers at 150 to 200 ns with eight label columns.

## Both sides

Method: `go test ./internal/files -bench Encode -cpu 1`, on 40 stretches of the nightly export (25 million samples), on one core of a shared virtual AMD EPYC. The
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

The library still does the bit packing, uneven timestamps, the footer, and all reading, so `verify` checks our pages with code that did not write them.

## Choices inside

- **Values start with a dictionary, and a row group turns plain for good** at 48K entries, or when the first 4K show almost no repeats. Series are sorted by name, so a group
  seldom mixes kinds. Choosing by the series would suit mixed groups better, but readers are only promised this one way of falling back.
- **No byte-stream-split.** In the earlier experiment it took full floats from 8.28 to 6.93 bytes, but as far as we know Spark's vectorised reader lacks it, and the size is met without it. Spark itself was not at hand to test.
- **Snappy by hand for plain values.** A counter's double differs from the one before in two or three bytes. Saying just that is as small as what the general search finds, and saves
  about 5 ns on the mix. On noise it lost 1 to 3 ns until it learnt to give up as the search does.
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
to 1.52. The largest item left is the dictionary's look-ups, at a sixth of the encoder.
