# Exports on full cores delay writes

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Where exports use all cores, writes can wait for seconds, and small queries for 0.7 s.

**Cause.** Exports start at full speed, and do not yield to late queries.

**Fix.** None has been tried for what is open.

**Test.** No test yet.
