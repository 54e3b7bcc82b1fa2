# Remote read parsed its patterns with nothing reserved

**Class:** crash. **State:** fixed.

**Found by** a model that tested the guards on requests independently.

**How it showed.** One read with `meter=~"m.?.?..."` of 380 KB killed a root of 64 MiB, and forty killed one of 2 GiB.

**Cause.** The matchers of a remote read are no text, so they skipped the step that reserves for the parser. The check of the limits then parsed and compiled them.

**Fix.** That check now takes the ledger, and shares its measuring step with the routes that take text.

**Test.** `TestARequestThatNeverFitsIsNotToldToRetry` in `internal/httpapi/prom`.
