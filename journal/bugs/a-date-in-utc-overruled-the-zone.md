# A date written as midnight in UTC overruled `--tz`

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import and the files independently.

**How it showed.** `2026-07-13 00:00:00+00:00,10:00` with `--tz Europe/Oslo` was saved at 10:00 UTC, and no flag gave 08:00. A search for the same mistake found it with periods, and with a column for each time of day.

**Cause.** The time of day was counted from the date's instant.

**Fix.** Import stops if that zone is not UTC on that day. Once the user has named the columns, the date is taken alone and `--tz` holds.
The reverse, a local midnight saved as an instant in Parquet, had lost its `time`. Import now asks if only that column tells rows apart, or [with a row a day](a-daily-readings-time-was-left-out.md).

**Test.** `TestADateInUTCDoesNotOverruleTheZoneOfItsTimes` and `TestALocalDateMayBeWrittenAsAnInstant` in `internal/format/mapping`.
