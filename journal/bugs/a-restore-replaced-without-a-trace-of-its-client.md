# A restore replaced without a trace of its client

**Class:** security. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `restore --replace` from a bucket counted as no edit, and no log had its address.

**Cause.** Only the worker logged it.

**Fix.** The root logs and counts each such task.

**Test.** `TestARestoreThatReplacesNamesItsClientAndToken`.
