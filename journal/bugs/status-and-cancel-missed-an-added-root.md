# `status` and `cancel` missed the queries of a root that was added later

**Class:** promise. **State:** fixed.

**Found by** a model that worked on roots that are added to a running cluster.

**How it showed.** An export ran on an added root. Asked through an old root, `sluice status` showed neither, and `sluice cancel` could not end the export.

**Cause.** A server asked only the nodes in the topology file that it had started with, as [a withdrawal did](a-withdrawal-missed-an-added-root.md).

**Fix.** A root that runs a query has a link to one of those nodes. They now report such roots, and the server asks them too.

**Test.** `TestStatusAndCancelReachAnAddedRoot` in `internal/dev/e2e/operations`.
