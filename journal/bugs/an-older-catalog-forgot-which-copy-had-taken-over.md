# An older catalog forgot which copy of a cluster had taken over

**Class:** loss. **State:** fixed.

**Found by** a design review (a model), by reading.

**How it showed.** A copy of a cluster takes the backups over, and then a `catalog.json` from before that is put back. The catalog caught up to the copy's backups, but still named the original as their owner. So the copy's next backup was refused. The original passed the check of the owner, and only the comparison of the logs stood between it and the copy's backups.

**Cause.** `CatchUp` took the cluster's id from the later manifests, but they did not record the copy's name or the storage nodes' hosts.

**Fix.** Each manifest records both, and `CatchUp` takes them from the latest. If a take-over's manifest is too old to say, the owner is unknown, and the next backup needs `--take-over`, whichever copy makes it.

**Cost.** A manifest grows by the name and host of each storage node, as the catalog has them.

**Test.** `TestAnOlderCatalogLearnsWhichCopyHasTakenOver` in `internal/transfer/backup`.
