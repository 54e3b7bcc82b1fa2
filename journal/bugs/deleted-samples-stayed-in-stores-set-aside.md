# `delete` said nothing of stores that were set aside

**Class:** promise. **State:** fixed.

**Found by** a model that read the manual's warnings as missing refusals.

**How it showed.** After `deleted`, the samples were still in a replica's `damaged/` or `overridden/`. Only the manual said so.

**Cause.** Those may be the only copy of other data, so nothing rewrites or removes them.

**Fix.** Storage nodes report such folders in the status. `sluice delete` names them, and counts the nodes that did not answer.

**Test.** `TestDeleteNamesWhatMayStillHoldTheSamples` in `internal/dev/e2e`.
