# A time of day like 001500 could not be imported

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** Import called SAP's times a count of periods, and the command that it printed failed.

**Cause.** Only four digits were known as a packed time.

**Fix.** Six are too. Five among four are refused, since 1500 may then be 00:15:00.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/clocks`.

**Cost.** None.
