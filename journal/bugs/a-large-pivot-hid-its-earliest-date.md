# A large pivot hid its earliest date

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import and the files independently.

**How it showed.** A table of 3.4 MB had the columns `06:00` to `05:45` and its newest day first. The night's readings were saved a day late, where a small one stopped the import.

**Cause.** [The sign of a pivot](a-pivot-with-its-newest-date-on-top.md) is on its earliest date, and only the first rows were looked at.

**Fix.** The reader follows the earliest date through all rows, and asks for `--day-start` at the end, before anything is sent. A guard on each row would have refused a gas day's table for one night's outage.

**Test.** `TestAPivotsEarliestDateMayComeLast` in `internal/format/mapping`.
