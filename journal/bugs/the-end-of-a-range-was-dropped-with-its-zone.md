# The end of a range was dropped, with its zone or its p.m.

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model). 94bc2de8 has it too.

**How it showed.** Import saved `1:00 - 2:00 p.m.` at 01:00, and `10:30 - 11:00 (CET/CEST)` at 10:30 UTC, with exit status 0. `10:30:00–05:00`, with a long dash for the sign, was five hours off.

**Cause.** An end that could not be read was taken to say nothing of the start.

**Fix.** An end is read wholly, or the cell is refused. Only its date, and a word like `Uhr`, are passed over. `a.m.`, `p.m.` and `CET/CEST` are now read. A long dash between a time with seconds and one without makes no range. Cells like `10:30–05:00`, which would last over 12 hours and all end alike, are asked about.

**Test.** `TestTheEndOfARangeIsReadOrRefused` and `TestALongDashMayBeTheSignOfAnOffset` in `internal/importer`.
