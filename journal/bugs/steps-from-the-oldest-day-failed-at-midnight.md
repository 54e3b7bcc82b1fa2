# A plain HTTP export with steps from the oldest day failed at midnight

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the one cutoff of a result](../one-cutoff-for-a-result.md) independently.

**How it showed.** An export whose `start` was the cutoff ended midway with `earliest_start` when the cutoff moved by a day, although the manual says that it reads on.

**Cause.** The root compared the new cutoff with `start` before it asked whether reads had begun.

**Fix.** Once they have, `start` may lie in the hidden day.

**Test.** `TestAnAnswerThatIsUnderWayAtMidnightEndsAsItBegan` in `internal/dev/e2e/retention`.
