# A resumed join and a partial result missed duplicates

**Class:** wrong answer. **State:** fixed.

**Found by** the model that fixed [the other duplicates](series-with-the-same-labels-counted-twice.md), and admitted in the manual.

**How it showed.** With `allow_partial`, `abs({meter="m"}) > 5` over two metrics of one meter was answered if the filter removed one. And a join whose "one" side had a pair that nothing matched
was answered if it was resumed, or asked for in parts. Prometheus refuses both.

**Cause.** A filter brings such series together on the root first, but only a plan that stays in the tree can report a missing shard, so a partial result skipped that.
A pair in a join is an error only at a step where the "many" side has a point, in any group. The pair and that point could fall into different streams.

**Fix.** If the series differ in an erased label, a partial result first reads the filter's input only to look for pairs. Refusing such queries would have been simpler, but most have no pair.
A join that meets a pair without such a point reads the whole "many" side at once, and then goes on from the pair's group. So no result passes a pair that is undecided.
Each costs one more reading, and only in those cases. A pair on a shard that does not answer the first reading is not found.

**Test.** `TestAResumedJoinStillRefusesADuplicate` and `TestAFilterHidesNoDuplicateInAPartialResult` in `internal/promql`.
