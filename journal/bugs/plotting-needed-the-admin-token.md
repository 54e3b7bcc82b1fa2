# Plotting on the status page needed the token that deletes

**Class:** promise. **State:** fixed.

**Found by** a model that followed the manual as an operator and a planner.

**How it showed.** With the read token, the page showed no query box.

**Cause.** The page appeared only once the cluster's status had loaded, which needs the admin token.

**Fix.** If the status is refused but the token may read, the page shows the query box alone. The status stays hidden, since it shows other users' queries.

**Test.** `TestTheReadTokenPlotsAndSeesNoStatus` in `internal/dev/e2e/queries`.
