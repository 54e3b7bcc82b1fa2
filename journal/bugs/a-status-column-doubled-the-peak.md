# A status column cut each meter in two, and doubled a feeder's peak

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested imports and exports independently.

**How it showed.** Ten meters drew a steady 10 kW, and one hour's `status` was `estimated`. Import made 20 series. At each change a meter counted twice for the look-back, so the feeder's peak was 200 kW.

**Cause.** Text that changes within a series raised a doubt only in tables without a column named `value`, and only from 20 rows on.

**Fix.** Every guessed label is now checked against all the input, whatever the layout or the size; see [Checking a guessed label](../checking-a-guessed-label.md). Names like `status_code` no longer pass for identifiers.
A table whose meters never share a time and keep no rhythm, under a name that import does not know, now needs `--label-column`.

**Test.** `TestTheFormOfATableChangesNoSample` and `TestTheFlagsThatARefusalNamesSettleIt` in `internal/transfer/upload`.
