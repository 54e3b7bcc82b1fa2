# The manual's exports shared a folder

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** The README and the planners' page both exported to `power`, by days of different zones. The second was rightly refused, and the page's recipes then ran on the first, with far too low peaks. Likewise docs/exporting.md refreshed `night/{day}` without the zone that it was made in.

**Cause.** Each page was only tried by itself.

**Fix.** The planners' page has a folder of its own, and the refresh has the zone.

**Test.** `TestTheManualsExportsToOneFolderAgreeOnItsZone` in `internal/dev/e2e/planners`.

**Cost.** None.
