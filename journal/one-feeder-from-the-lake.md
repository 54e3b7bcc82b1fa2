With `--in-cluster`, [the workers now make the list](the-workers-second-half.md#the-lake).

# One feeder from the lake

A planner's question about one feeder's week read all of the week's files, 41 times what it needed. Files are in label order, `device` sorts before `feeder`, and serial numbers say nothing about the feeder.
Sorting by feeder would be best for the reader, but an export streams in label order, and its trailer, its resuming and its refreshes all rest on that.

The goal: with 1,000 feeders, read at most a thirtieth, for a night that takes at most 5% longer. **We can meet the first half, but not both at once.**

## A wrong guess: a list of series is enough

A trial had looked a feeder's labels up in a list of series, and the row groups' bounds on `labels` had then left 15 MB of 582. But that feeder had 8 series of 200,000.
A row group has about 640 series, so one of 1,000 feeders is in 1 − e^−0.64 = 47% of them. Neither pyarrow nor DuckDB skipped enough inside one.

So row groups must be small, and then the footer counts: with G series in a group, a reader pays G/1000 for data, and 375 bytes for each G series. That is least near G = 12.

20,000 meters with a reading a minute, dealt at random to 1,000 feeders; one night, linked seven times; bytes read from local files by DuckDB 1.5.1 and pyarrow 25:

| Share of the week's bytes, without the list | Usual row groups | 16,000 rows | 10,000 rows |
|---|---|---|---|
| The week, MB | 347 | 518 | 571 |
| DuckDB, `feeder = …` | 28% | 3.0% | 3.4% |
| DuckDB, `labels IN (SELECT …)` | 29% | 4.3% | 4.8% |
| DuckDB, `labels IN (…)` or `OR` | 100% | 102% | |
| **DuckDB, a `SELECT` for each series, footers cached** | 35% | **2.05%** | 2.03% |
| **pyarrow, by `labels`** | 45% | **2.25%** | 2.32% |
| The list adds, for DuckDB and pyarrow | 0.5%, 0.65% | 0.33%, 0.46% | 0.29%, 0.44% |

That is a 42nd and a 37th. In bytes the reader gains 10 and 11 times, since the files have grown: each row group has its own dictionary of values. Against the usual files' size it reads a 28th and a 25th.
pyarrow also reads 64 KiB of each file's end on a guess. So a week of 4,000 meters, in files of 15 MB, reached only a 28th. With 8,000, as in the test, it is a 34th, and a 43rd for DuckDB.

Small row groups keep bounds only for `labels`, cut eight bytes after they begin to differ. They slow the night by a third or more, so they are a flag of their own, `--row-group-rows`.
Use it for a job whose readers ask for single feeders, and not for one that is read whole.

## Who makes the list

| Way | For | Against |
|---|---|---|
| Ask the cluster | No files to read | A write in between makes list and files disagree. |
| Each worker uploads a second file | Runs beside the export, on all machines | A second upload in each task, checkpoint, commit and refresh. Nothing for a night that is fresh. Not built. |
| **The client reads the published files' `labels`, `series_id` and label columns** | Always agrees with the files, whoever wrote them, also the last release. One step to repeat after a kill. | Runs after the export, on one machine. |

Those columns have a dictionary entry and one run for each series, so nothing is parsed, and a row group's last columns and the next one's labels come in one request.
It takes about 1.3 µs of CPU a series. The list has 15 to 20 bytes a series, and is one file, so that it is replaced in one step.

## What it costs

1,000,000 generated series of a day, 2.6 GB, `--label-columns feeder`; `sluice up`'s default cluster and MinIO on one idle machine of 32 cores. Medians and ranges of six runs (three in the last row), in turn with the last release:

| Seconds | To a disk | `--in-cluster`, to MinIO |
|---|---|---|
| Release fd531f7c | 3.73 (3.61 to 3.87) | 2.90 (2.74 to 3.26) |
| With field ids and a refresh's records | 3.70 (3.62 to 3.80) | 2.91 (2.88 to 2.99) |
| `--series-out` | 3.92 (3.81 to 3.94) | 3.37 (3.26 to 3.74) |
| `--table` | 3.77 (3.69 to 3.94) | 4.48 (4.39 to 4.62) |
| `--series-out --row-group-rows 16000` | 4.96 (4.87 to 5.43) | 5.30 (5.23 to 5.41) |

So the list costs 5% on a disk, and **16% in a bucket, which misses the goal**. There it needs a request for each row group, 1,600 here.
For 30 million series that is 48,000 requests, 64 at once: 23 to 75 s at 30 to 100 ms each, by calculation, beside a night of 12 to 58 s.

Repeating those columns at each file's end would need two requests a file, for 1.2% more bytes; we estimate 9% in all. Only the workers' own uploads would get well below 5%.
The client cannot begin while the export runs: a file in a bucket is an open upload until the export is published, and so cannot be read.
