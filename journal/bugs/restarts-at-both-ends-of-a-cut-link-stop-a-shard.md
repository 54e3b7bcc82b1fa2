# Restarts at both ends of a cut link stop a shard

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model), on real processes in three sites.

**How it showed.** The link between two sites was cut, and then both of those sites restarted together. Every node ran, and the third site, which had never stopped, reached both. Yet no shard had a quorum for the minute that the tester waited, and the status pointed to `sluice override`. Writes went on 1 s after the link was back. With the link whole, the same restart paused them for 0.8 s. By reading, a blackout of all three sites beside a cut link ends the same way.

**Cause.** A replica that restarts must hear both other voters before it votes again. [The way around a cut link](../leading-around-a-cut-link.md), `isStrandedByCut`, has the leader fence that replica and add it anew. Here only one replica still votes, so there is no leader.

**Fix.** A replica that recovers, knows no leader and cannot call a peer has the third replica pass its Raft calls on. Each of the two then hears the other's own answer, so the rules of recovery are unchanged. The third replica also calls the sender back, which the receiver cannot do.

**Test.** `TestReplicasRestartAtBothEndsOfACutLink` and `TestABlackoutBesideACutLinkNeedsNoOperator` in `internal/storage/replica`.
