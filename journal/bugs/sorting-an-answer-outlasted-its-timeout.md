# Sorting an answer outlasted its timeout

**Class:** promise. **State:** fixed.

**Found by** a model that tested PromQL independently.

**How it showed.** `sort_by_label` of 300,000 series with `timeout=5s` took 17 s, and then the connection closed without a status.

**Cause.** The handler sorts an instant query's answer after the engine has finished, in one call that never looked at the context. The natural order of labels is slow to compare.
A response may be written for only half a second after its timeout, so even the 503 was lost.

**Fix.** Each comparison looks at the query's context. Once that has ended all elements compare equal, which ends the sort in one pass.

**Test.** `TestSortingAnAnswerCanBeCancelled` in `internal/httpapi/prom`.
