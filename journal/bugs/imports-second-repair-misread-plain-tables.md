# Import's second repair misread plain tables

**Class:** wrong answer. **State:** fixed before any release.

**Found by** an independent tester (a model), who set out to break [import's questions](../a-second-reading-is-a-question.md) once more.

**How it showed.** "Exported 08:00 UTC" in a skipped title overruled `--tz`. The daily heat of exchangers `HE1,HE2` became two hours of one series. Three events in the repeated hour were swapped. The upper line of `Date,Meter,Import` over `Time,ID,kWh` was dropped. Import also refused monthly titles, a region `OK`, a remark "Central substation", `tariff_rate` beside `unit_rate`, and a row of units without the other rows' final comma.

**Cause.** Each repair had replaced a guess by another that suited the tester's file. Nobody had sought the file that it did not suit.

**Fix.** The guesses about `HE`, a lone `12:00`, the longer of two steps, and a line above a column of text are deleted, so those tables raise questions. For three rows that fit either order, `--repeated-hour` says whether the upper are the earlier: its usual meaning, tried first, gave neither true reading. A zone counts only alone in its cell, or in a row of units. Titles are compared without their dates. The other checks are narrower.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/fragments`; `TestLabelsAreWatchedAfterTheFirstRows` in `internal/format/mapping`.

**Cost.** Some sound tables still stop, since a misread one has the same shape: `date,11,12,14`, a file for each fuel as `time,kw,fuel`, a copy by `--replace --label`, and a title like `Time zone,UTC,Unit,kW`.
