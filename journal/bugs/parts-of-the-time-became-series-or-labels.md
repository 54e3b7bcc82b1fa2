# Parts of the time in unknown columns became series or labels

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed up leads in the code for files.

**How it showed.** The columns `[00:30]` to `[24:00]`, or `kWh_1` to `kWh_48`, made 48 series at midnight. A column of AM and PM left 12 of 24 readings 12 hours off. Local times beside a column that said `Europe/Oslo` were read as UTC.

**Cause.** Import knew none of these spellings, and gave each column the role of any other.

**Fix.** Columns are grouped by what their names have besides a time or a number, and a group that fills a day is read or asked about. AM, PM and `mins` are part of the time, and hours with a fraction are refused.
A column of zones' names stays a label, since files that came with the right `--tz` have it as one. It is now compared with that flag in each row.

**Test.** `TestOtherColumnsThatSayWhenAreUsedOrAskedAbout` and `TestOtherNumberedColumnsAreSeriesOrRaiseADoubt` in `internal/format/mapping`.
