# The commands printed for a title did harm

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `Load forecast 2035` and `Load forecast 2040` were both offered `--label title=forecast`, so one overwrote the other. A folder of `time,site,kw` whose titles began with `Site load report` and differed further on was offered only `--drop-label site`, which removed the column.

**Cause.** The label had only the unknown words of the title. `--drop-label` names both columns and the things in a title.

**Fix.** The label has the whole title but for dates, times of day and totals. Where a column or a `--label` has the name of the thing, `--drop-label title` is printed and passes the thing over.

**Test.** `TestThePrintedLabelDiffersWhereTitlesDo` and `TestPassingATitleOverKeepsTheColumnOfItsKind` in `internal/dev/e2e/planners`.

**Cost.** A month or a year in the title gets into the printed label. A monthly job should shorten it, or its series are cut by month.
