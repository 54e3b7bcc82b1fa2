# A write on both sides of lost samples stopped the shard

**Class:** hang. **State:** fixed.

**Found by** a model that tested the fix for [repeats of lost samples](a-repeat-of-lost-samples-stopped-the-shard.md) independently.

**How it showed.** The middle of a day of 20,000 samples was damaged on all three replicas, and known to be. One request repeated three sound samples of that day, each as a series of its own, as Prometheus sends them.
From then on every write to the shard got 503.

**Cause.** The leader checked each item by itself, and each was readable. But the store compares all of a command's samples of one series and day in one read, which ran into the damage between them.

**Fix.** The check reads what the store may: for each series and day, everything from the command's first sample to its last. Such a write is refused, though each of its samples could be compared.
Having the store read around the damage would take it, but would change the path that applies every repeated sample, for a case that a deletion ends.

**Test.** `TestAWriteOnBothSidesOfLostSamplesStopsNoOther` in `internal/storage/replica`. Its first version passed without the fix: from the day's first sample, the read ends with a full chunk before it reaches the damage.
