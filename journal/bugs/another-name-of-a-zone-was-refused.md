# An export was refused for another name of the same time zone

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the guard for time zones](another-time-zone-replaced-an-export.md) independently. That guard brought it, and no release has it.

**How it showed.** The same day with `--tz Etc/UTC` in place of none, or `Asia/Kolkata` in place of `Asia/Calcutta`, failed as "days in another time zone". The last release replaced the export.

**Cause.** The guard compared names.

**Fix.** It compares the two zones' clocks at the bounds of both exports. A zone that this machine does not know counts as another.

**Test.** `TestZonesDifferByTheirClocksAndNotTheirNames` in `internal/transfer/export`.
