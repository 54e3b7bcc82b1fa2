# A replica that caught up by the log undid an override of damage

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's procedures independently.

**How it showed.** One chunk was damaged on all three replicas, and an override dropped its 1,536 samples. Writes filled the gap with estimates. The three disks were then replaced in turn.
After the second, a `complete` export had the old values in place of all 1,536 confirmed ones.

**Cause.** Each store dropped the samples by itself, and no entry said so. An empty replica replayed the log, applied the first write, and refused the estimates as rivals.

**Fix.** The leader logs the loss. A replica that meets that entry while it catches up copies a peer's store, unless a file in its own store says that it took part.
That file lets all three restart at that moment without waiting for each other's copies.

A logged deletion cannot do it, since the lost range may hold sound samples of other files. Trimming the logs past the loss would wait for a flush, and for the very peer that is behind.
The entry needs version 4, so a shard in an upgrade logs it only afterwards. An earlier release's override stays unlogged.

**Test.** `TestNoReplicaGetsBackWhatAnOverrideOfDamageGaveUp` in `internal/storage/replica`.
