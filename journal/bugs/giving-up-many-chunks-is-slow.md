# Giving up many chunks is slow, and the status meanwhile says that the mend has failed

**Class:** hang. **State:** open. The outcome was right each time.

**Found by** a model that tested [giving up damaged samples](../giving-up-damaged-samples.md) independently.

**How it showed.** Half of a segment of 4,000 series was zeroed on all three replicas. On a busy machine they were ready 32 s after the override, and one logged 2,384 lines. At that rate a million series take hours.
Meanwhile `/-/ready` said "has damage that it cannot mend yet", and further overrides were taken.

**Cause.** `copyFragment` asks the peers anew for each unreadable chunk. The last attempt's failure stands until the next one ends.

**Fix.** None was tried.

**Test.** `TestAnOverrideOfDamageAsksForManySeriesAtOnce` in `internal/storage/replica` is expected to fail.
