# Some labels that are set on the root make it sort every series

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fix for [equal labels](series-with-the-same-labels-counted-twice.md) independently, by reading the plan's rules.

**How it showed.** `sum by (id) (label_replace(a or b, "id", "$1", "feeder", "f(.*)"))` is refused for memory if its series need more than the root's 16 passes. The last release answered it, but counted twins twice.

**Cause.** Storage is asked about each selector alone. Each side may agree on `id` and the two still differ in it, so the root sorts all series to find twins.
The same goes for a label that is set a second time after a join or an aggregation, and for series that are relabelled or go through a subquery after they had to be brought together.

**Fix.** A label that no series has cannot tell two apart. So above an `or`, and above groups of its series, the plan assumes that both sides lack the label, and asks storage with the question that it already had.
Agreeing on the same value, as first proposed, would be wrong: an aggregation on one side may have dropped the label.

Where series do have the label, or the query sets it a second time, there can be twins, and the root still sorts the series to find them. The manual gives that limit. [The commoner forms](looking-for-duplicates-refused-sound-queries.md) were fixed before.

**Test.** `TestLabelsThatAreSetOnTheRootTakeNoPassesThere` in `internal/promql`. `TestRandomCollisions` agreed with Prometheus's engine on 30,000 expressions.
