# Whole-number readings under a name like `transformer` became a label

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed up leads in the code for files.

**How it showed.** A day of `timestamp,ambient,transformer` saved 1,440 of 2,880 readings, and cut `ambient` into 23 series. The first 60 rows alone raised a doubt.

**Cause.** The name made the column an identifier, unless over a quarter of its cells differed. In a longer file they did not.

**Fix.** Short whole numbers under a name that also serves for readings are now a guess, which must tell rows apart; see [Checking a guessed label](../checking-a-guessed-label.md). Meters that report strictly in turn look like readings that repeat, so under such a name they now need `--label-column`.
The order of columns could also make a count a label and the id beside it a reading. Import now asks if another column would tell the rows apart with fewer series.

**Test.** `TestTheFormOfATableChangesNoSample` in `internal/transfer/upload`, and `TestAColumnOfNumbersIsNoLabelIfAnotherFitsBetter` in `internal/format/mapping`.
