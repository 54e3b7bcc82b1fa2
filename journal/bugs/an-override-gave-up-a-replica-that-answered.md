# An override gave up a replica that was ready

**Class:** loss. **State:** fixed.

**Found by** a model that followed leads in the core.

**How it showed.** A firewall kept A and B from C, which had the only copy of 100 samples and showed as ready. The override exited 0, with no line for C. Once the firewall was mended, C set its disk aside, and a complete export had 10 of 110 samples.

**Cause.** Each blocked replica asked only whether it could reach the absent one itself. The server sent the override to all three at once, and never looked at who answered.

**Fix.** The server first calls the roll. A replica runs if it answers the server or either peer, and the override names those, so that none is given up. That adds up to 3 s beside a silent node.

**Test.** `TestAnOverrideGivesUpNoReplicaThatAnswersTheServer` in `internal/dev/e2e/replicas`, and `TestAnOverrideGivesUpNoPeerThatOthersHear` in `internal/storage/replica`.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestAnOverrideGivesUpNoReplicaThatRuns`.
