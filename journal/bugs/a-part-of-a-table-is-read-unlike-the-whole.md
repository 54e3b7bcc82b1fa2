# A part of a table is read unlike the whole

**Class:** loss. **State:** open.

**Found by** independent testers (models), and by reading the code.

**How it showed.** Import a whole day, and then the part with `--replace`. Both exit with 0.

| The whole day | The part | It lands |
|---|---|---|
| `time,kw` with `2027-05-14T00:00-02:00`, `T02:00-06:00`, `T06:00-10:00` | the last row | at 16:00 |
| blocks from `T00:00-04:00` on, for several days | each day's first | at 04:00 |
| `date,meter,P1` to `P24` | `date,meter,P24`; likewise `H1,H2`, or `H24` beside another reading | in a new series, at midnight |
| `date,meter,kwh_0,kwh_1,kwh_2`, with `--period 8h` | `date,meter,kwh_1,kwh_2` | a period early |

Likewise, sort the hourly rows of autumn's long day the other way by local time, and import them with `--tz`. The two readings of the repeated hour are swapped. That has no test, since a sound download has the same bytes.

**Cause.** Each part is also a common table with another meaning: ISO times, tariffs, periods from 1. The cluster does not keep how a table was read.

**Fix.** In part. Guessing the other way [misread plain tables](imports-second-repair-misread-plain-tables.md), and always asking stopped them. Now import asks if [the saved samples](../saved-samples-choose-between-readings.md) fit the whole table. They cannot show whether periods count from 0, or whether a lone `04:00-05:00` had an offset, since both readings hit saved times. There, `--replace` always asks. The sorted autumn day stays as it was.

**What stays open.** Nothing asks if the part comes first or in the same run as the whole, if the whole has more labels than a `P24`, or if a token that may not read fills a gap. Periods from 0 still land early without `--replace`.

**Test.** `TestEveryPartOfATableIsReadAsTheWholeIs` in `internal/dev/e2e/planners`. `TestAPartOfATableIsReadAsTheWholeIsWithNothingSaved` in `internal/transfer/upload` is expected to fail.

**Cost.** Those two kinds of correction need a flag.
