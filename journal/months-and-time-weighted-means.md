# Months and time-weighted means

## The problem

A trial of the last release as planners would use it (by a model) needed a daily export and SQL for each month's energy. For points that report only changes, `--agg avg` gave 650 A where the true mean was 127.5. `--step 1y` meant 365 days, so from 2024 on each year began on 31 December.

## Months

| Option | Result |
|---|---|
| The client adds up daily values | Right for sums and peaks, but not for `avg`, `twa` or the HTTP API. |
| A special length of step that stands for a month | Least code, but the last release would take it for 30.44 days, and compute that. |
| **A count of months beside the step** | Built. `calendar.Ticks` already hid uneven days from the engine, so months took one more case there. |

Whatever the last release may read says months in a way that it refuses. Clients send a year as `12mo`, since an old root takes `1y` for 365 days. Manifests and plans have `step_months` and no `step_ms`. A leaf finds an unknown field or function in its plan. One test restarts a cluster node by node, and demands the right trailer or an error at each stage.

A table's partition is known by its first date, so a month would have replaced its first day, and counted the others twice. A table now records its period, and refuses another even with `--overwrite`.

## The time-weighted mean

The general window holds all of a range's samples if ranges overlap, and with a look-back they always do. A year of minutes would take 34 MB for each series in progress. So `twa` has a loop of its own (`promql/twa.go`), which keeps one sample and one compensated sum. It adds terms strictly in the order of time. That rules out adding four at once, but gives the same bits however the samples are cut into pieces, which resuming and `reference` need.

The goal was at most 1.3 times the cost of `avg`. The figures are the CPU seconds of all nodes for `twa` over those for `avg`, run in turn, on two shards. The day is 40,000 stored series of one sample a minute. The year is 800 stored series of one every 15 minutes, in Oslo.

| Step | First version | Finishing steps in the same loop | With a tight inner loop too | Seconds of the last: `avg`; `twa` |
|---|---|---|---|---|
| Day, 1m | 1.72 | 1.03 | 1.07 | 3.02 to 3.18; 3.23 to 3.50 |
| Day, 5m | 1.37 | 1.17 | 1.06 | 1.45 to 1.56; 1.57 to 1.64 |
| Day, 15m | 1.25 | 1.22 | 1.11 | 1.06 to 1.10; 1.16 to 1.24 |
| Day, 1h | 1.12 | 1.31 | 1.16 | 0.86 to 0.89; 0.91 to 1.08 |
| Day, 1d | 1.12 | 1.18 | 1.15 | 0.80 to 0.83; 0.90 to 1.00 |
| Year, 1d | 0.92 | 0.93 | 0.84 | 1.53 to 1.87; 1.39 to 1.46 |
| Year, 1mo | 0.95 | 0.93 | 0.90 | 1.15 to 1.40; 1.06 to 1.26 |

The first two columns are of three turns on busy cores, and the last of five on six quiet ones. An earlier run of the last version gave 1.43 for the hours, with one turn of 1.81 s, as all its later timings rose by half. The loop was tuned on this data. On other data, 2,000 generated series for a year of minutes, months cost 1.05 times as much, and the days of one month 1.12 times. Exports with `--in-cluster` run the same loop, and were not timed.

I had guessed that the arithmetic of long steps would be the cost. It was the end of each step instead, which the first version handled outside its loop. What remains is about 2.5 ns a sample, beside the 15 that the whole cluster spends on an hourly `avg`. The limit is the sum's chain of dependent additions, at four cycles a sample, or about 1.5 ns. Reading and decoding two replicas, which `avg` shares, is the larger part.

That generated year, of a billion samples with a look-back of 31 days, ran under caps of 64 MiB. No node's cgroup passed 19 MB, and with a leaf killed midway the trailer was still that of `reference`.

Two details are for people. A mean within rounding of the step's last value becomes that value, so a steady 230.4 stays 230.4. And a series that is mostly silent for longer than the look-back gets a warning, since the default of five minutes would otherwise give nearly `avg` again. The first version also [counted time that had not come](bugs/a-mean-so-far-counted-the-future.md).

Exact rational arithmetic checks the loop in five zones, and DuckDB checks a leap year in Oslo from the raw export.

## `sluice eval`

It could have been an export with one step, which has a checksum and resumes. But an export has no order by value, no scalars or range selectors, and no partial sums. So it uses Prometheus's API, holds one series at a time, and tries other servers only until it has printed something.

Its CSV calls the labels `metric`. Under `labels`, import would have saved a query's values among the raw samples.

A small query takes 30 ms, with the program's start. For 8.6 million points it took 2.5 s as JSON, 5.8 s as CSV and at most 11.9 s as a table, in 36 MB, where `export --query` wrote CSV in 0.5 s (one run each, on busy cores). Large answers have that command, so this one was left simple.

## Parameters of other servers

`dedup=true` and `as_of` got 200 and did nothing. Refusing every unknown parameter would stop dashboards that the manual said would work, since a data source adds its parameters to each call. So `as_of` is refused, and the others are named in `warnings`, unless the answer is what they ask for anyway.
