# Import's stated mapping had gaps

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), in its first half hour with [the new mechanism](../import-by-a-stated-mapping.md). No release had the mechanism, but the third kind is in 94bc2de8 too.

**How it showed.** Each import exited with 0, and the faults were of four kinds.

- **Something was left out for its name alone.** A column `utc_offset` or a text column `load` that flags omitted, a folder `period=peak`, a stated `day` or `minute` that no other part needed, and a skipped row `Meter 13` under the header or below a block without readings. Series merged, or samples moved.
- **A name depended on something else.** A correction with only `T` took the role of `t`. `P_AVG` was saved as `p_avg` until the header got a column in lower case. `--new-series` waived the check of `Meter` against `meter`.
- **A spelling was learnt from the whole table, and its correction could not show it.** `15` meant 00:15 only beside `1430`, and a column `30` meant minutes only beside `1440`. Periods were numbered by the clock only beside a second `HE2`. A lone row of autumn's repeated hour was placed by its neighbours. With `--replace`, each overwrote the wrong sample.
- **The guesses were poor.** No printed command took `START TIME` for the time beside `END TIME`, and a draft ignored the offset in a header.

One fix also brought a panic at an empty column, which the tester's fuzzing found within ten minutes. Its second reading showed that the tables which 94bc2de8 refused had been left out of the new table test, and one of them, with a column for each date, had begun to go in.

**Cause.** The rule had been applied to the roles of columns, and not to omissions, names and spellings.

**Fix.** Cells now refuse an omission as they refuse a role. A statement never takes a column that another names exactly, and the check of letter case looks both ways. A spelling that a part could not show must be stated for the whole: `--clock-digits`, `--periods-by-clock` and `--repeated-hour rows`. A draft keeps the decimal mark and the order of dates that it has seen.

**Test.** The last cases of each file in `internal/cli/testdata/import`, `TestAMappingFileDecidesEveryRole` in `internal/importer/mapping`, `TestTheOrderOfRowsSettlesTheRepeatedHour` in `internal/importer`, and `TestAHeaderKeepsTheSpellingThatTheClusterHas` in `internal/dev/e2e/planners`.

**Cost.** Three more kinds of table need a flag. [Four spellings](a-correction-can-be-spelt-unlike-its-table.md) and [three omissions](import-leaves-out-three-things-that-tell-tables-apart.md) were fixed later.
