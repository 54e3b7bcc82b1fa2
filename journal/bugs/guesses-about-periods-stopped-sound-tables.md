# Import's guesses about hours and periods stopped sound tables

**Class:** promise. **State:** fixed.

**Found by** a model that retested [the question about periods](periods-beside-a-local-midnight-became-a-label.md) and [its second fix](whole-readings-or-a-fleet-hid-the-periods-of-a-day.md), which caused it. No release had it.

**How it showed.** Daily rows at `00:00:00+02:00` stopped for a heart rate `hr` of 50 to 79, a `time` of 900 to 4000, or a `soc` of 1 to 100. For the first, none of the offered flags gave the right result. `date,district,meter,kwh` with 50 districts and 100,000 meters stopped at its end. Of 1,500 generated sound tables, with names chosen to meet these rules, 286 stopped that had gone in before.

**Cause.** A name like `hr` was enough, whatever its numbers. Any column that ran from 1 to 24, 48 or 100 was suspect too. And the column in doubt was counted before the ids, so a reading that differed between devices made their ids look needless.

**Fix.** Both the name and the numbers must fit hours or periods. The rule for unknown names is gone, which leaves [such periods misread](periods-that-no-name-shows.md), as in the last release. The column in doubt takes its turn among the possible ids, by how many values it has. Of the 1,500 tables, [5 still stop](numbers-that-look-like-hours-or-periods.md).

**Test.** `TestDailyReadingsOfNumberedThingsNeedNoFlag` in `internal/format/mapping`.
