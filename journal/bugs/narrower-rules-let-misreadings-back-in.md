# Narrower rules let misreadings back in

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** All with exit status 0.

| Input | What happened | Fix |
|---|---|---|
| A correction `date,meter,12:00`, with offsets in its dates or beside another reading | It went to midnight. | A question. Its answer `--day-start 00:00` gives noon. |
| A whole day with a name and `--replace --value-column 12:00` | The same. | It stops. |
| `19:00-08:00` with `--after-dash end` | The flag was ignored. | It stops. |
| `hh:mm UTC,kW,` or `Generated 08:00 GMT,,Page 1` under the header | The first zone was dropped, and the second overruled `--tz`. | The cell's own words decide, and unclear ones stop. |
| Titles `Feeder MAR 1101` and `1102` | They merged. | What follows the word for a thing is its name. |
| 02:15, 02:00, 02:45 with `--repeated-hour first` | Two went to the later hour. | The flag means what is printed. |
| `Shutdown` under `south_flow`, beside `north_flow` | It became a label. | A question. |

**Cause.** For most, [the last repair](imports-second-repair-misread-plain-tables.md) had narrowed a question, and what fell outside it was guessed. This one replaces its rules for zones and for `--repeated-hour`.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/doubts` and `fragments`.

**Cost.** A run that mixes ranges and offsets, and needs `--after-dash`, must be split. Three lone rows from both passes of the repeated hour need offsets. With `--day-start`, daily feeders `11,12,14` are hours.

The next tester (a model) found two mistakes in this fix. A `--day-start` that one file of a folder needed turned another's feeders `11,12,14` into hours; it now answers that question only for a single table. And `time,site,H2` with quarter-hourly rows was asked about; only rows that may be days are. Both are cases in `internal/cli/testdata/import/doubts`. A text column `voltage_level` beside `water_level` is still asked about.
