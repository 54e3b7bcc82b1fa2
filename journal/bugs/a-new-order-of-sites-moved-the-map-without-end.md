# A new order of sites moved the map without end

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** While a rolling restart changed the order of `sites`, the map moved twice a second. Each new first placer counted silence anew, so a dead replica was never replaced.

**Cause.** A first placer ordered the placers by its own topology file. With the new file it gave the lead to a placer with the old one, which gave it back. Each also recorded its own order in the map.

**Fix.** The order is the one that the map has recorded. That changes only when no placer that answers has other sites in its file.

**Test.** `TestTheMapRestsWhileARollingRestartChangesTheOrderOfSites` in `internal/storage/placer`.
