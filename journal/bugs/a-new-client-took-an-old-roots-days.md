# A new client took an old root's days of 24 hours as complete

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** Behind a root of 3d8839f, `m - m offset 1d` with `--tz Europe/Oslo --step 1h` gave 24 at all steps of the day on which the clocks go back, where 22 of them are 25. With an old and a new root and `--parallel 2`, one verified export held both meanings.

**Cause.** That release follows a zone only at steps of whole days, and not after an `@`. It says that it follows `tz`, and the client asked for no more. Tasks of an in-cluster export were not checked at all.

**Fix.** Only this release names the digest of its zone, and a task's outcome now does too. The client requires it for a query with a zone, unless the step is whole days and the text has no `@`, and otherwise turns to a spare.
Requiring it for every zone was simpler, but would stop the daily sums that an old root gets right. The rule reads only the text, since the Go client does not link the compiler. So that client can be refused needlessly, for a query without days, until the root is upgraded.
An old worker is found out only when its file is written, which is then dropped.

**Test.** `TestNoServerOfTheLastReleaseCountsDaysAtAShorterStep` in `internal/dev/e2e/bucket`.
