# An override gave up a running replica whose certificate had expired

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** C's certificate expired. Its open links went on, so a write was saved on B and C. B lost its disk, and A and B waited for C. `sluice override --all` exited 0, and a complete export lacked the write.

**Cause.** [The roll call](an-override-gave-up-a-replica-that-answered.md) took every failed call for a node that is gone, unless the node had answered that it does not know the call.

**Fix.** `wire.IsRunning` decides for the server and the replicas alike. A node also runs if either end of a link refuses the other's certificate, or if it is too busy for another link. A certificate that lacks the cluster's name does not count: another program may have got the address, and must not block an override.

**Test.** `TestARefusedCertificateShowsThatANodeRuns` in `internal/link/transport`, `TestAShardIsLeftAloneBesideAnExpiredCertificate` in `internal/httpapi/admin`, and `TestAnOverrideGivesUpNoPeerThatRefusesALink` in `internal/storage/replica`.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestAnOverrideGivesUpNoReplicaThatRuns`.
