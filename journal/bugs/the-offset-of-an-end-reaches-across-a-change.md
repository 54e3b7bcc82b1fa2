# The offset of a range's end reached across a change of the clocks

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Import saved `2026-03-29 01:45 - 03:00 +0200` at 23:45 UTC, with exit status 0, although 01:45 in Oslo was 00:45 UTC.

**Cause.** An offset that stood only after the end was taken for the start's too.

**Fix.** If the stated zone changes to that offset within the range, it gives the start. If no stated zone has the offset, and the clocks of any zone change to it within the range, import asks for `--tz`. That judged each cell alone, and a second tester found `2026-10-25 00:00 - 04:00 +01:00` saved an hour early from a file with that offset all year. Import now asks if the zone moves a start while another row has an offset that the zone lacks. A file without such a row is still read by the stated zone (`TestAFixedOffsetThatNoOtherRowShowsIsAskedAbout`, an expected failure).

**Test.** `TestTheOffsetOfAnEndDoesNotReachAcrossAChangeOfTheClocks` and `TestAFixedOffsetIsNotMovedByTheClocks` in `internal/importer`, and `TestAGeneratedSheetGivesItsSamplesOrNothing` in `internal/cli`.
