# The checks of nights crowded each other out

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** On servers of 64 MiB, `--query --last 8 --if-changed` had refreshed none of its nights after 230 s. One by one they took 60 s.

**Cause.** Days take turns to write, but all eight had their steps computed at once to compare them. The root refused those midway for memory, and a trailer cannot resume.

**Fix.** Days take turns for that too. Quiet days compute nothing, and so wait for nobody.

**Test.** `TestOneDayAtATimeHasItsStepsComputed` in `internal/transfer/export`.
