# `sluice delete` could not delete a series with a contested sample

**Class:** promise. **State:** fixed.

**Found by** a model that followed up leads from reading the code.

**How it showed.** After an upgrade from format 1 had left a contested sample, `sluice delete` of its series exited 1 with "nothing was deleted, since counting failed". Each such sample had to be settled first.

**Cause.** The count is a query, and a contested sample ends every query that reads it.

**Fix.** After that one error, the command says that its count is incomplete, and why, and goes on to ask. Counting past the sample would need a new field in the requests of every tier.

**Test.** `TestAContestedSampleIsAnErrorUntilItIsSettled` in `internal/dev/e2e/upgrade`.
