# Import lost the first reason of a refusal

**Class:** promise. **State:** fixed before any release.

**Found by** the test of commands with a limited token.

**How it showed.** `sluice import` said "the cluster has refused samples:", and then an empty line.

**Cause.** Prometheus logs only the first line of a 400, so the first reason had been moved there. Import, also that of the last release, passes over that line.

**Fix.** Remote write gives the first reason in the first line, and again in the list below.

**Test.** `TestCommandsWorkInAScope`.
