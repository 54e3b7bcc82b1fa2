# The upgrade from format 1 deleted the only copy of writes that an override had given up

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** On dc8c9cd, A and C save 10 samples. C goes down, A loses its disk, and the operator overrides. C returns with the upgrade, and deleted its store "since the shard was upgraded without it". Under the old release the same return brings the samples back.

**Cause.** An override of that release looks exactly like a fence. The upgrade believed it, left C out, and then took its peers' word that they had everything.

**Fix.** C is a source, so the samples are in the new store. The code that dropped a store on a peer's word is deleted; one that appears late is always kept. A store that the old release had set aside as damaged was deleted unread too, and is now kept.

**Test.** `TestPlan` in `internal/storage/migrate`, and `TestReplicasThatDiffer` in `internal/dev/e2e/upgrade`.
