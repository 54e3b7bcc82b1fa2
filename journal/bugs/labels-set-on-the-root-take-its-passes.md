# Some labels that are set on the root make it sort every series

**Class:** promise. **State:** open.

**Found by** a model that tested the fix for [equal labels](series-with-the-same-labels-counted-twice.md) independently, by reading the plan's rules.

**How it showed.** `sum by (id) (label_replace(a or b, "id", "$1", "feeder", "f(.*)"))` is refused for memory if its series need more than the root's 16 passes. The last release answered it, but counted twins twice.

**Cause.** Storage is asked about each selector alone. Each side may agree on `id` and the two still differ in it, so the root sorts all series to find twins.
The same goes for a label that is set a second time after a join or an aggregation, and for series that are relabelled or go through a subquery after they had to be brought together.

**Fix.** Not tried, for lack of time. For `or` it would do to ask whether both sides agree on the same value. [The commoner forms](looking-for-duplicates-refused-sound-queries.md) are fixed.
The answer is never wrong, and `label_replace` on each side of the `or` avoids the sort.

**Test.** `TestLabelsThatAreSetOnTheRootTakeNoPassesThere` in `internal/promql`, expected to fail.
