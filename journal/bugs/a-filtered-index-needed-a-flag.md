# The index of a filtered table needed a flag

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** pandas saved one meter's rows from the end of a table of 60,000, with some left out. Import asked about the index, in CSV and Parquet, as it did for two joined tables that count from 1. The last release took both.

**Cause.** [An unreleased fix](meter-numbers-were-dropped-without-a-word.md) took large numbers in a narrow range, and repeats that don't start at 0, for those of meters.

**Fix.** An index of 20 or more numbers that tells no rows of one time apart is left out if it only rises, or if another column names the series. Where it repeats, that column must name a meter.

**Test.** `TestTheIndexOfAFilteredTableIsLeftOut` in `internal/format/mapping`.
