# Columns of hours beside a local midnight became 24 series

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested import and exports independently, as a lead.

**How it showed.** A table with the columns `00:00` to `23:00`, and dates like `2026-03-01T00:00:00+01:00`, gave a series for each column, with all samples at midnight and exit status 0. So did such dates as Parquet instants, in UTC, or as Unix times.

**Cause.** Import looked for columns of hours only beside plain dates, and these are whole times.

**Fix.** Import stops if the times may all be one zone's midnights. With `--time-column` and the `--tz` whose midnights they are, it reads one series. It does not guess, since midnight's offset need not hold all day.
The cost is that a daily table of such times, with devices named just `1` to `24`, or `power1` to `power48`, needs `--value-column`, as it does with plain dates. Up to 25 columns named like `power1` or `kWh_1` stay a series each.

**Test.** `TestColumnsOfHoursBesideLocalMidnightsAreNoSeries` in `internal/format/mapping`.
