# The offset of a range's end reached across a change of the clocks

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Import saved `2026-03-29 01:45 - 03:00 +0200` at 23:45 UTC, with exit status 0, although 01:45 in Oslo was 00:45 UTC.

**Cause.** An offset that stood only after the end was taken for the start's too.

**Fix.** If the stated zone changes to that offset within the range, it gives the start. If no stated zone has the offset, and the clocks of any zone change to it within the range, import asks for `--tz`.

**Test.** `TestTheOffsetOfAnEndDoesNotReachAcrossAChangeOfTheClocks` in `internal/importer`, and `TestAGeneratedSheetGivesItsSamplesOrNothing` in `internal/cli`.
