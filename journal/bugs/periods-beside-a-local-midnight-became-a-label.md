# Hours or periods beside a local midnight became a label

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested import independently.

**How it showed.** `date,settlement_period,kw`, with dates like `2026-06-01 00:00:00+01:00`, gave 48 series with all samples at midnight, and exit status 0. So did `hour_ending` or `Stunde`. With a row a day, `hour` was left out.

**Cause.** Beside whole times, import [asked only about cells like `07:00`](a-daily-readings-time-was-left-out.md), and not about the numbers that it takes for the time beside plain dates.

**Fix.** It asks about those too, if the times may be local midnights. A name like `period` or `slot` may be a tariff's or a place's, so it takes 20 different numbers that tell rows apart. A rule for names that say nothing was [taken out again](periods-that-no-name-shows.md). An hour that the row's own time lies in, by its start or its end, raises no question.
All 2,247 generated ordinary tables that went in before give the same result. Of 1,391 more, most with a column like `hour` or `period`, 3 now stop: instants at one time of day under a name like `date`, written in UTC, with their local hour and no `--tz`. Their cells fit both readings.

**Test.** `TestHoursOrPeriodsBesideLocalMidnightsAreNoLabel` and `TestOtherNumbersBesideLocalMidnightsNeedNoFlag` in `internal/format/mapping`.
