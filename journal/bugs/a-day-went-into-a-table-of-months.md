# The last release could add a day to a table of months

**Class:** wrong answer. **State:** fixed. No release had tables of months.

**Found by** a model that reviewed what old clients can do to new data.

**How it showed.** After `--month 2026-03 --table T`, a client of 94bc2de8 ran the same query with `--day 2026-03-02 --table T`, and exited with 0. The table then had that day's rows twice.

**Cause.** A table records its period in a property that 94bc2de8 does not read.

**Fix.** In a table of months or years, the property with the version's number also has the period. The last release then takes the table for another program's, and leaves it alone. Putting the period into the job's description would not have done, since `--overwrite` overrules that. Tables of days are as they were.

**Test.** `TestAReleaseWithoutMonthsAddsNoDayToATableOfMonths` in `internal/dev/e2e/upgrade`.
