# The Go client's days began at 00:43 if a query had no start

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Daily sums in a zone, with no `Start`, were of days from 00:43 in Oslo and from 19:03:58 in New York. `sluice export --all-time` was right.

**Cause.** No start was sent as midnight UTC of the year 1, and days keep their start's local time of day, which then was mean solar time. The command moved its start to a local midnight, in code of its own.

**Fix.** Both now call `Zone.FirstStep`.

**Test.** `TestDaysWithoutAStartBeginAtTheZonesMidnight` in `client`.
