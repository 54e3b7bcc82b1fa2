# The parts of one plan replaced each other at one `--out`

**Class:** loss. **State:** fixed.

**Found by** a model that followed up leads from reading the code.

**How it showed.** Three parts were exported to one path, each with exit status 0, and only the last was left. A part also replaced an export of all the series.

**Cause.** The guard against replacing another job's export ignored the range of keys, since a recurring job's borders move.

**Fix.** Borders may move only from one plan, or one range of time, to the next. Within one, and in place of an export of all series, a run that covers fewer keys needs `--overwrite`. That holds for `--after` and `--through` too. Refusing all ranges that do not overlap would stop a nightly job whose data has shifted.

**Test.** `TestAPartDoesNotReplaceOtherSeriesOfItsJob` in `internal/transfer/export`.
