# A shared answer repeated its remarks

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** 50 viewers asked for `sum(rate(kw[10m]))` at once. Most answers had the same line twice in `infos`.

**Cause.** All members of a batch got the batch's own error values. Prometheus writes the query into such a value when it prints it. That raced with the other members' reads. It also changed the value's text, which is its key, so a later member kept it beside its own copy.

**Fix.** A plan that takes another's notes gets copies that never change, under their original keys.

**Test.** `TestPlansThatShareAResultListEachNoteOnce` in `internal/promql`.
