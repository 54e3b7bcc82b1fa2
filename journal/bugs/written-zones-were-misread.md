# Four ways of writing a zone shifted the times

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested imports and exports independently.

**How it showed.** `Time (UTC−05:00)` with a true minus sign was read as UTC, and `UTC+5.5` as +5. `10:00 - 11:00 UTC` lost its zone. `10:00-05:00`, `-06:00` and `-07:00` in one column were taken for ranges.

**Cause.** Each pattern took the part of the text that it knew, and ignored the rest. Three different ends were enough to make ranges.

**Fix.** An offset in a name is read with any dash or with a fraction. One without a sign, as in `time_gmt_05_00`, or one that no zone has, needs `--tz`. A zone, AM or PM after an interval holds for its start too.
An abbreviation there is not held against `--tz`, since the clocks may change within the interval. Ranges of uneven length must follow on from each other.

**Test.** `TestAWrittenZoneIsReadWholeOrRefused` in `internal/format/mapping`.
