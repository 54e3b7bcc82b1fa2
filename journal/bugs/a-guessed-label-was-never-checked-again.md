# Text that was constant in the first 2 MB stayed a label, whatever followed

**Class:** loss. **State:** fixed.

**Found by** a model that tested imports and exports independently.

**How it showed.** `pv_kw` said `No Data` for 80,000 rows, and then had 20,000 readings. None was saved: they became label values, and cut `kw` into 998 series. A status that changed late, or from file to file, cut it in two.

**Cause.** Columns of numbers and empty columns had a check for later rows. Text had none.

**Fix.** Such a label is now judged by all rows of all files; see [Checking a guessed label](../checking-a-guessed-label.md). Refusing any late change would have been wrong, since in a file that is sorted by meter the meter's name first changes late. Under a name with a unit, the first number stops the import at once.

**Test.** `TestTheFormOfATableChangesNoSample` and `TestAShortSeriesBesideALongOneIsToldApart` in `internal/transfer/upload`.
