# A join missed duplicates that nothing matched

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the admitted faults. The manual knew of a part of it.

**How it showed.** `cap / on (feeder) {__name__=~"old_kw|new_kw"}` was answered although the right side had two series for one feeder, which the left side lacked. Prometheus refuses it.

**Cause.** The join checked only the match groups that both sides have, and stopped reading the "one" side when the other had ended.

**Fix.** It checks every group, and reads that side to its end. So do `and` and `unless`, whose right side may hold an error of its own. A small left side no longer saves reading a large right one.
The exception is a right side of `and` or `unless` that keeps its stored labels, and so has no error to give. Without it, `none and grid_voltage_volts` timed out on a billion generated series.
A part of an export still missed such a pair, until [a later fix](parts-and-partial-results-missed-duplicates.md).

**Test.** `TestSeriesThatComeToHaveTheSameLabels`, `TestASetOperatorLeavesTheRestOfAPlainSelector` and `TestRandomExpressions` in `internal/promql`.
