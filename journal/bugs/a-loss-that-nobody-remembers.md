# A loss that no disk and no query server remembers goes unnoticed

**Class:** loss. **State:** open.

**Found by** a model that listed what the manual and the journal admit.

**How it showed.** Two disks go back to copies from since their last starts that a peer has seen, or `sluice init` formats them. The third replica lacks the lost writes, or is emptied too. Every query server that confirmed those writes has restarted, or cannot be reached. Exports then say `complete` without them.

**Cause.** The cluster is then in exactly the state that it had before the writes.

**Fix.** In part. A server now [keeps on its disk](../keeping-a-servers-floors.md) the entries that only two replicas have, and shows them to the shard, also if it was silent when that started. So its restart no longer hides the loss.
Still open: other servers answer while the one that knows is away, and a loss passes if that one's file is gone too, or all three disks go back.
It also passes if the third replica has only just fallen silent or behind, and the server or the leader is killed within 3 s of the write. Ending that takes a sync on the server before every 204.

[Mids and leaves](a-loss-that-only-a-leaf-knew-of.md) are asked too.

**Test.** `TestALossThatNoDiskAndNoRootRemembersIsNoticed` and `TestAServerThatRestartsLetsAllDisksGoBack` in `internal/storage/replica`, with mutants. `TestALossRightAfterTheThirdReplicasCrashIsNoticed` has no pause around the write. `TestALossIsNoticedWhileTheServerThatKnowsOfItIsAway` and `TestALossRightAfterTheThirdReplicaFallsSilentIsNoticed` are expected to fail.
