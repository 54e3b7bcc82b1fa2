# An override of damage brought back values that had been replaced

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** 300 samples were corrected by a replacement. Their chunk was damaged on all three replicas before the old segment had been purged. After an override, a `complete` export had the 300 old values, and a write of the corrections was refused.

**Cause.** A replacement leaves no tombstone. Until the purge, only its own sample hides the old one, and the mend dropped that. A replica that took no override did the same when it mended from one that had.

**Fix.** In a shard that gives up samples, or ever has, a mend first [purges the segments that the damaged one overrides](../giving-up-damaged-samples.md). Where a lost sample may have replaced an old one, that stays only if some replica knows that it is current.

Nothing says which times a lost chunk had. So if all three have lost it, all older samples of that series between its first and its last are dropped too: about 30,000 in this case.

**Test.** `TestModelOfALoss` in `internal/storage/store`, and `TestAnOverrideOfDamageBringsBackNoReplacedValue` in `internal/storage/replica`.
