# The nineties landed in 2099

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With `--date-order dmy`, `28.12.99` was saved in 2099, with exit status 0.

**Cause.** Every year of two digits got 2000 added.

**Fix.** Years from 69 on are of the last century, as in POSIX, and those up to 50 of this one. The years between are refused.

**Test.** `TestAYearOfTwoDigitsGetsItsCentury` in `internal/importer`, and `TestAGeneratedSheetGivesItsSamplesOrNothing` in `internal/cli`.
