# A meter without a sample in the range gets no warning

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A meter reports every three hours. An hour between two of its readings was exported with `--step 1m`. The meter was absent, and nothing warned, as it does for a meter that reports every 15 minutes.

**Cause.** `CheckLookback` reads only the steps' range, or two hours. [An earlier fix](the-warning-about-the-look-back-was-lost.md) left this case.

**Fix.** None yet.

**Test.** `TestAnHourBetweenTwoReadingsOfAMeterHasItsLookBackWarning` in `internal/dev/e2e/queries`, expected to fail.
