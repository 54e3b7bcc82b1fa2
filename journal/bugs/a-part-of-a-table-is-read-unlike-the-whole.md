# A part of a table is read unlike the whole

**Class:** loss. **State:** fixed.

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

**Fix.** Asking the cluster which reading was meant mended only a part of it. Now the header and the flags decide, and the number of columns or rows does not; see [Import by a stated mapping](../import-by-a-stated-mapping.md). `P24` needs `--clock-column`, as `P1` to `P24` do. A lone range needs `--after-dash`. A period 0 needs `--periods-from-zero`, which then holds for the part too. Hourly rows of the repeated hour need `--repeated-hour rows`.

**Test.** `TestEveryPartOfATableIsReadAsTheWholeIs` in `internal/dev/e2e/planners`, `TestSomeColumnsOfADayAreReadAsAllAreOrAskedAbout` in `internal/importer`, and `internal/cli/testdata/import/times`.

**Cost.** Those tables need their flag, or a mapping file, also when they are whole.
