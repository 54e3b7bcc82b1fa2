# Times on a placeholder day were missed in some files, and taken in others

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** Beside a date like `1/13/2027 0:00:00` or `12:00:00 AM`, as Access and .NET write it, readings still landed in 1899, and a plain time of day was dropped. So they did if all the first rows were at midnight. The other way round, a `last_reset` of Unix 0 or a `runtime` was added to the date, and 24:00 written as the day after the placeholder landed a day early. All had exit status 0.

**Cause.** [The first fix](a-placeholder-day-overruled-the-dates.md) knew five spellings of midnight, took any column on such a day whatever its name, and treated all those days alike.

**Fix.** One pattern knows midnight with any fraction, half of the day or offset. A column on a placeholder is the time of day only if its name or a flag says so. Whatever else would make it the time, import stops and names the flags, so a spelling that is still unknown cannot land in 1899. A column has one placeholder, and the midnight after it is 24:00.
A midnight with an offset beside a time without one needs a flag, since the clocks may change that day.

**Test.** `TestADatesMidnightMayHaveAnySpelling`, `TestOnlyItsNameMakesATimeOnAPlaceholderTheTimeOfDay` and `TestTheDayAfterAPlaceholderIsOnlyItsEnd` in `internal/format/mapping`.
