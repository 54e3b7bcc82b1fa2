# Whole readings or a large fleet hid the periods beside local midnights

**Class:** wrong answer. **State:** fixed.

**Found by** a model that retested [the first fix](periods-beside-a-local-midnight-became-a-label.md).

**How it showed.** `date,period,consumption`, with dates like `2026-06-01 00:00:00+01:00` and whole readings, gave 48 series with all samples at midnight, and exit status 0. `date,period,meter,kwh` with 4,000 meters in the order of time gave 192,000.

**Cause.** Any whole numbers that repeat counted as ids, so the readings told the rows apart, and the period seemed needless. And the first 2 MB of a fleet have too few periods to look like a day's.

**Fix.** Beside a column that may count periods, other numbers count as ids only if they tell more rows apart. If the first rows may have no whole day, a guessed label is judged by all its cells at the table's end. Asking at once would have stopped sound tables with a few tariffs or sites. An import that is not checked first has by then sent samples.
Names like `period_id` still count as ids. The first fix stopped 25, 50 or 100 ids for the periods of a long day; they now go in if most days have them all, and so does any number under a name like `store` or `string`. 24, 48 or 96 ids under a name that says nothing still raise the question, as do 20 or more under `slot` or `position`: their cells fit both readings.

**Test.** `TestWholeReadingsDoNotStandInForPeriods` and `TestPeriodsOfAFleetThatFillsTheFirstRowsAreNoLabel` in `internal/format/mapping`.
