# A placer was ready with an old map

**Class:** promise. **State:** fixed before any release.

**Found by** a model that read the code.

**How it showed.** A placer on an old disk was ready after 300 ms, whether or not it had the current map. An operator could then give the next one an old disk too.

**Cause.** Readiness could not tell a slow map from one that is down.

**Fix.** It waits until the placer has accepted a value, or has found that the map has no quorum.

**Test.** `TestAPlacerLacksTheMapUntilItHasAcceptedOne` in `internal/storage/replica`.
