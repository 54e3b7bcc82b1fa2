# A register's code was taken for a range of times

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model). 94bc2de8 asked about a single such column.

**How it showed.** Daily readings under the OBIS code `1-0:1.8.0` were saved at 01:00 and without their name, so imported and exported energy became one series.

**Cause.** The header was read as the range from 1 to `0:1.8.0`, whose end nobody checked.

**Fix.** An end must be a time of day or a date. A name with the form of an OBIS code is never a time, since some, like `1-0:32.24.0`, would pass even that.

**Test.** `TestARegistersCodeIsNoRange` in `internal/importer`.
