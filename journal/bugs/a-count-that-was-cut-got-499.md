# A count that was cut got 499

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A root lost the map while a count with a named token waited. The count got 499, which no client retries, where other requests get 503.

**Cause.** It reported its context's error, and not the cause.

**Fix.** It shares the rule of the other answers.

**Test.** `TestACountThatTheServerCutsIsUnavailable` in `internal/httpapi/export`.
