# Import stops at some sound tables

**Class:** outage. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** cbf88cf3 saves each of these. Import now stops, and saves nothing.

- `time,meter,kwh` under the title `Interval,15 min,Unit,kWh`, `Period,November 2026,Site,North` or `Time series export,North,v2`.
- Daily decimals under `date,site,H2`, likewise `24h` or `H0`, or under `date,11,12,14`.
- `time,meter,kwh` whose only time is `2026-10-16T00:00-04:00`.
- Two files of `time,kw` in one run, titled `Meter readings` with `2026-11` and `2026-12`, `2025` and `2026`, `Q3 2026` and `Q4 2026`, or `week 46` and `week 47`; or `Zähler Oktober 2026` and `Zähler Dezember 2026`.
- The second of two runs with the same times: `time,region,state,mw` for CA and then NV, or `time,kw,fuel` for Wind and then Solar.
- `time,meter,kw`, and then other values with `--replace --label scenario=high`.
- `time,meter,power` with one meter 4711, a row of units, and `--skip-untimed`.

**Cause.** Each has the shape of a table that was misread.

**Fix.** In part. Numbered columns and the lone midnight are read as by cbf88cf3, unless [the saved samples](../saved-samples-choose-between-readings.md) speak against that. An upper line is a title if it is wider than the rows, or begins with a setting or a word like "export". Titles are compared without their periods. `fuel`, `scenario` and the codes of states are known names, and `voltage_level` is no dead twin of `water_level`. A row of units no longer makes a steady id change.

**What stays open.** These second files ask, with commands that work: `time,kw` under `Line Losses`, which has the shape of `Substation North`, or under any title with an unknown word; `--replace` over other values of `time,feeder,kw` under `Acme Energy`, which has the shape of `Umspannwerk Mill`, so that passing it over could overwrite another substation; another `fuel` or `direction` beside a meter, or after the readings of a device; another `state` under `--replace`, or by its whole name after a region or the readings. A daily `H2` or `P1` with a `__name__` reads 35 days back, and so needs the archive's bucket.

**Test.** `TestSoundTablesNeedNoFlag` in `internal/transfer/upload`, and `TestSoundFeedsNeedNoFlag` in `internal/dev/e2e/planners`. `TestASoundSecondFileNeedsNoFlag` is expected to fail.

**Cost.** One more read of the cluster for such tables.
