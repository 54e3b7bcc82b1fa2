# A restore took the loss from a way back of an upgrade for a deletion

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A cluster was upgraded node by node and backed up. It went back to copies of its disks and the old binary, wrote on, and was upgraded and backed up again. A restore of both backups left out what only the first had, with exit status 0.

**Cause.** Histories are told apart by a leap of the term, which only a start of the whole shard under this release makes. Both logs had none.

**Fix.** A replica that opens a log of an earlier version begins a lineage, so a restore asks about differences across any upgrade. It did so already for the backups of earlier releases. A blank disk begins none, so a refill raises no doubt.
A leap at the agreement on the new version would do too, but needs an election, and misses a shard that runs both releases. The cost: between two backups from the time of mixed releases, a restart of an upgraded replica makes a restore ask.

**Test.** `TestARestoreAsksAboutWritesThatAWayBackFromAnUpgradeLost` in `internal/dev/e2e/upgrade`.
