# The checker summed beyond its record

**Class:** flaky test. **State:** fixed.

**Found by** CI.

**How it showed.** `TestShortRun` called 192 hourly sums of generated series wrong, all in one export. The 20 that it printed were of the step that begins five hours after the run's start. Those that can be checked by eye were right: 60 for a constant 1, and 180 for a constant 3.

**Cause.** The record has the generated samples of six hours ahead. A sum needs whole steps, so the checker rounded a query's end up, at times past those six hours. The cluster then summed samples that the record lacked.

**Fix.** Such a query ends one step earlier.

**Test.** `TestShortRun` itself. The failure was not forced.
