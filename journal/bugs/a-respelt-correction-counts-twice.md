# A correction with respelt labels counts twice

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** After feeders `f0` to `f19`, a correction of `F0` to `F19` with `--replace` exits with 0 and makes new series. cbf88cf3 does the same. The tester saw it once each with `FEEDER1` for `Feeder1`, a header `Meter` for `meter`, and `123` for `00123`.

**Cause.** By the tester's reading, another case is looked for only if a label has at most 16 values (`upload/selection.go`). The other forms were not traced.

**Fix.** Import no longer looks for similar series. With `--replace`, each series must have a saved sample at one of its times in the table, and a respelt one has none. A header `Meter` is saved as `meter`. See [Import by a stated mapping](../import-by-a-stated-mapping.md).

**Test.** `TestACorrectionReplacesWhatItCorrectsOrStops` and `TestAHeaderKeepsTheSpellingThatTheClusterHas` in `internal/dev/e2e/planners`.

**Cost.** `--replace` reads the samples that it replaces. A table with new series or only new times needs `--new-series`, or no `--replace`.
