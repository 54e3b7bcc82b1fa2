# Times under `Time (EST)`, or beside a numeric `timezone`, were read as UTC

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** 10:00 under `Time (EST)` or `MTU (CET/CEST)`, or beside a `timezone` of `-5`, was saved as 10:00 UTC, with only the usual note. `Time (GMT/BST)` was read as UTC even with `--tz Europe/London`, an hour late in summer.

**Cause.** Import looked only for `UTC` and `GMT` in a name, and only for text in a column of zones.

**Fix.** Local times under such a name, or beside such a number other than 0, need `--tz`. Neither is read as an offset: files say `EST` all year, and the number may count hours, minutes or seconds, east or west. The names come from a list, since a pattern such as capitals that end in T also matches `START`. An abbreviation that is not on it is still read as UTC, with the note.

**Test.** `TestAZoneThatCannotBeReadNeedsTheFlag` in `internal/format/mapping`.
