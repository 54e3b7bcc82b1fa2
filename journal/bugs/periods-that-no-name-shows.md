# Periods that no name shows become a label beside local midnights

**Class:** wrong answer. **State:** fixed.

**Found by** models that tested import independently.

**How it showed.** `date,SP,kw`, with dates like `2026-06-01 00:00:00+01:00` and periods 1 to 48, gives 48 series with all samples at midnight, and exit status 0. So do `h` and `block`, and `slot` or `position` if a large fleet fills the first rows with fewer than 20 of them. Names like `period_id` count as ids. The last release does the same. With plain dates, import asks about `SP`.

**Cause.** These are the very cells of a daily table of 48 numbered things.

**Why it stayed open for a release.** Import asked for a while about any column that counted through a day, which stopped sound tables with 24, 25, 48, 50, 96 or 100 ids. An exception for 25, 50 and 100 then let through days that are padded with empty rows to 25 hours, and was missing from the check at a large table's end. [The rule was taken out](guesses-about-periods-stopped-sound-tables.md). `--time-column` for both columns, with `--tz`, gives the right times.

**Fix.** [Roles follow from flags, types and names](../roles-follow-from-names.md). Import stops, and one of its commands reads the column as periods.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/times`, which runs each command that import prints.
