# Replaced disks forgot an override of damage, and a restore took it for a deletion

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's procedures independently.

**How it showed.** Between two backups, an override dropped 1,536 damaged samples, and the three bad disks were replaced in turn. The restore ended with status 0 and 158,464 of 160,000 samples.

**Cause.** Such an override begins no era. Its only trace was `lineage.json` on each disk, which a refill does not copy.

**Fix.** [The entry that logs the loss](a-refill-undid-an-override-of-damage.md) has its time, which the store keeps and a refill copies. A node reports the later of the two.

**Test.** `TestNoReplicaGetsBackWhatAnOverrideOfDamageGaveUp` in `internal/storage/replica`.
