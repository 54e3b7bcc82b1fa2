# Import leaves out three things that can tell tables apart

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model). 94bc2de8 has it too, unless noted.

**How it showed.** Two tables with other times become one series, with exit status 0, if they differ only in one of these:

- A footer, `Meter A` or `Meter B`, under `--skip-untimed`. 94bc2de8 refused this pair.
- A struct `tags` with the meter, in Parquet or Arrow, without a mapping file. A note says that the column is not read.
- Their one column of readings, with `--label __name__=load --value-column north --value-column south`.

**Cause.** A title is known before the rows are read, and a footer only after them. Footers also have totals, which differ in every file. Structs are left out by their type. Two stated columns may be one reading under two names, and flags cannot say which is meant.

**Fix.** None was tried, for lack of time. A mapping file refuses the struct, and tells the two columns apart.

**Test.** `TestNothingThatTellsTablesApartIsLeftOut` in `internal/importer` is expected to fail.
