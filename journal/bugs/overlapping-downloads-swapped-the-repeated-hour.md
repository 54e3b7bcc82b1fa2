# Overlapping downloads swapped the repeated hour

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** Two files with the newest row first were each read rightly alone. Together, autumn's two hours were swapped, or said to clash.

**Cause.** The direction of a file was read from the series' one sample before the hour and one after, which might be another file's. Without them, oldest first was assumed.

**Fix.** Each file keeps its own neighbours. Two rows of one time with none get a question.

**Test.** `TestEachFileSettlesTheRepeatedHourByItsOwnRows` in `internal/transfer/upload`.

**Cost.** Up to a day of one series is held in memory, where it was two hours.
