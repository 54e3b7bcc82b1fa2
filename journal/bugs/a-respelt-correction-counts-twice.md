# A correction with respelt labels counts twice

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** After feeders `f0` to `f19`, a correction of `F0` to `F19` with `--replace` exits with 0 and makes new series. cbf88cf3 does the same. The tester saw it once each with `FEEDER1` for `Feeder1`, a header `Meter` for `meter`, and `123` for `00123`.

**Cause.** By the tester's reading, another case is looked for only if a label has at most 16 values (`upload/selection.go`). The other forms were not traced.

**Fix.** None was tried, for lack of time.

**Test.** `TestACorrectionWithRespeltLabelsStops` in `internal/dev/e2e/planners` is expected to fail.

**Cost.** None.
