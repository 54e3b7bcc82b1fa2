# Import stops at some sound tables

**Class:** outage. **State:** fixed.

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

**Fix.** Closed by a change of the rule: [Import by a stated mapping](../import-by-a-stated-mapping.md). Whether a table stops no longer depends on which English words it has. A later file with a title, or a column like `H2` beside dates, always stops once, and one flag or a mapping file settles it for the whole feed. Another `fuel` or `state` is simply another series, once its column is stated to be a label.

**Test.** `TestOneFlagSettlesAFeedsTitles` in `internal/dev/e2e/planners`, and `TestEachTableGivesItsSamplesOrACommandThatDoes` in `internal/cli`.

**Cost.** More sound tables need a flag than before. The journal's entry counts them.
