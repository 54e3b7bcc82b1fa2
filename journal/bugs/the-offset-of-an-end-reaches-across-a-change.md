# The offset of a range's end reaches across a change of the clocks

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it shows.** Import saves `2026-03-29 01:45 - 03:00 +0200` at 23:45 UTC, with exit status 0, although 01:45 in Oslo was 00:45 UTC. Other ranges of that file are right.

**Cause.** An offset that stands only after the end is taken for the start's too. For an abbreviation such as `CEST`, `--tz` decides instead.

**What would fix it.** A `cell.Time` could keep the instant of its range's end. Import could then refuse a range if the stated zone changes its offset within it. Without `--tz`, only the neighbouring rows show the change.

**Test.** `TestTheOffsetOfAnEndDoesNotReachAcrossAChangeOfTheClocks` in `internal/importer` is expected to fail.
