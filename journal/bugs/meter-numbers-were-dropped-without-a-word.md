# A column of meter numbers was dropped without a word

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested imports and exports independently.

**How it showed.** Three meters reported at their own moments, with numbers of 13 digits in `series_id` or in pandas's unnamed index. They became one series, and no message named the column.

**Cause.** Any 13 digits passed for a hash, and any whole numbers in an unnamed first column for numbers of rows.

**Fix.** A `series_id` is left out only if it has over 15 digits and the other labels determine it, which later rows are checked for. An index is left out only if its numbers could be those of rows, filtered, shuffled or joined; otherwise import asks. Every column that is left out is now named.
The same numbers under an unknown name were saved as readings, also in a file of one row, and now raise a doubt.
Meters numbered like rows, each with one row at its own time, cannot be told from rows. There the notice is all that import can give.

**Test.** `TestOnlyNumbersOfRowsAndHashesAreLeftOut` in `internal/format/mapping`, and `TestEveryColumnThatIsLeftOutIsNamed` in `internal/transfer/upload`.
