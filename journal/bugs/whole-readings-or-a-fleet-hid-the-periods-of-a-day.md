# Whole readings or a large fleet hid the periods beside local midnights

**Class:** wrong answer. **State:** fixed.

**Found by** a model that retested [the first fix](periods-beside-a-local-midnight-became-a-label.md).

**How it showed.** `date,period,consumption`, with dates like `2026-06-01 00:00:00+01:00` and whole readings, gave 48 series with all samples at midnight, and exit status 0. `date,period,meter,kwh` with 4,000 meters in the order of time gave 192,000.

**Cause.** Any whole numbers that repeat counted as ids, so the readings told the rows apart, and the period seemed needless. And the first 2 MB of a fleet have too few periods to look like a day's.

**Fix.** Beside a column that may count periods, other numbers count as ids only if they tell more rows apart. If the first rows may have no whole day, a label named `period` or `interval` is judged by all its cells at the table's end. Asking at once would have stopped sound tables with a few tariffs or sites. An import that is not checked first has by then sent samples.
This [stopped sound tables](guesses-about-periods-stopped-sound-tables.md), and now holds only for known names. Periods under others are [still misread](periods-that-no-name-shows.md).

**Test.** `TestWholeReadingsDoNotStandInForPeriods` and `TestPeriodsOfAFleetThatFillsTheFirstRowsAreNoLabel` in `internal/format/mapping`.
