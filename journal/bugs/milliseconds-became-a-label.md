# A column of milliseconds became a label

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** `time,millisecond,hz` with 50 readings a second gave 50 series at whole seconds, with exit 0.

**Cause.** No column of milliseconds was known, and its numbers tell apart rows of one time, which proves a label.

**Fix.** `millisecond` and `millitm` are added to the time, unless that has them already. `ms` and the like also name durations, so import asks where it would have made a label, and `--time-column` takes them.

**Test.** `TestMillisecondsAreAPartOfTheTimeOrAskedAbout` in `internal/format/mapping`.
