# Import left out three things that can tell tables apart

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model). 94bc2de8 has it too, unless noted.

**How it showed.** Two tables with other times became one series, with exit status 0, if they differed only in one of these:

- A footer, `Meter A` or `Meter B`, under `--skip-untimed`. 94bc2de8 refused this pair.
- A struct `tags` with the meter, in Parquet or Arrow, without a mapping file. A note said that the column is not read.
- Their one column of readings, with `--label __name__=load --value-column north --value-column south`.

**Cause.** A title is known before the rows are read, and a footer only after them. Footers also have totals, which differ in every file. Structs were left out by their type. Two stated columns may be one reading under two names, and flags cannot say which is meant.

**Fix.** Titles are compared only after all rows are sorted, so a footer now joins its file's title by then. Rows of totals stay out of it. A struct or a list must be dropped by name. The name of a column that its series lack is compared between files as a title is, and `--drop-label column` settles that.

The third case also took place without `--value-column`, and between columns for times of day, such as `kwh 06:00` and `kvarh 08:00`. Both are refused too. Across runs it [stays open](a-header-can-say-whose-a-table-is.md).

An independent tester (a model) then found two gaps in this fix. Cells past the last column were missing from a footer or a heading. And dropping a footer beside a pattern also let a second block pass under the first one's labels. Both are closed.

**Test.** `TestNothingThatTellsTablesApartIsLeftOut` and `TestAPatternsLabelsDoNotReachPastALaterTitle` in `internal/importer`, and `TestAFooterNeverMergesSeries` in `internal/dev/e2e/planners`.
