# Ends of intervals lost a reading in autumn

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A feed wrote its ends as 02:00, 02:15, 02:30, 02:45, 02:00 and so on. With `--interval-end`, both rows of 02:00 got one instant. Equal values passed for duplicates, and for unequal ones each printed command dropped one.

**Cause.** The flag assumed that the instant of the change is written by the offset before it, as 03:00.

**Fix.** Both 02:00 and 03:00 count as repeated, and the rows of each file show which of them is. Without the flag, two rows of 03:00 get a question if the series has none at the change, even if their values are equal.

**Test.** `TestEqualReadingsBesideAChangeOfTheClocksAreNoDuplicates` in `internal/importer`, and `TestAGeneratedSheetGivesItsSamplesOrNothing` in `internal/cli`.
