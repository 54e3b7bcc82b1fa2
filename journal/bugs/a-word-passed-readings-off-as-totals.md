# A word passed readings off as totals

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** The only printed command dropped rows labelled `mean` or `max` under a merged date, rows with `noon` or `Invalid Date` for a time, and first rows without one. It skipped a second header `Timestamp,103,104,Total`, and saved meter 103 as 101. Meanwhile true totals were refused: a rounded sum, a mean beside a sum, and `m1 Total`.

**Cause.** A word alone decided whether a row had totals, in whatever column it stood. The numbers were looked at only in rows without a word, and only as exact sums.

**Fix.** Only `Total`, a known word in place of the time, or a word that the user names is taken on trust, and none in a column of readings. Other rows must have the sum, mean, least, greatest or count of the readings above them, within the digits shown. An unknown word in place of the time needs that only between readings. A row of numbers above the first reading must have the totals, or whole numbers above fractions, as ids are.

**Test.** `TestEveryNumberIsSavedOrAccountedFor` in `internal/importer`, and `TestAGeneratedSheetGivesItsSamplesOrNothing` in `internal/cli`.
