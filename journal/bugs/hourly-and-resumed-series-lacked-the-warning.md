# Hourly meters and resumed series lacked the warning about the look-back

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A meter that reports at five past each hour was missing from `sum(kw)` at the full hour, with no warning. An export of one sparse series lost its root midway, went on at another, and had a third of its points, with no warning either. And one extra reading in a month silenced the warning for a meter that all 720 hourly sums lacked.

**Cause.** Only the last hour was read, which shows no gap of an hourly meter. And a series was judged at its end, but never if the stream had resumed in it, since the majority of a part's gaps says little. The shortest long gap passed for the usual interval.

**Fix.** Two hours are read, so an instant query looks at twice the samples. A [streak of even gaps](part-of-a-remembered-range-lacks-its-warning.md) is reported the moment that it is seen, also in a resumed series, and whatever other gaps it has. A meter that reports less often than hourly can still be missed by a short range: one reading looks like that of a meter which has just failed.

**Test.** `TestAnHourlyMeterAndAResumedSeriesHaveTheirLookBackWarning` in `internal/dev/e2e/queries`.
