# A read of later times names no override

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Tomorrow's forecast was confirmed, and an override then gave it up. Nobody acknowledged the loss. An export of an earlier day exited with 3. That of tomorrow had 10 of 1,010 confirmed samples, and exited with 0.

**Cause.** `noteOverride` names an override only to a scan that starts before the override's time, but a write may be for any time.

**Fix.** None yet. To name it to every read would also mark reads of fresh data, until the loss is acknowledged. `TestAnOverrideIsNamedOnlyByQueriesThatReadItsPast` holds the present rule, and has to change with it.

**Test.** `TestAReadOfTomorrowNamesAnOverrideOfToday` in `internal/dev/treesim`, expected to fail.
