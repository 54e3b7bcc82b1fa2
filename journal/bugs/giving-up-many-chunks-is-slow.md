# Giving up many chunks is slow, and the status meanwhile says that the mend has failed

**Class:** hang. **State:** fixed.

**Found by** a model that tested [giving up damaged samples](../giving-up-damaged-samples.md) independently.

**How it showed.** Half of a segment of 4,000 series was zeroed on all three replicas. On a busy machine they were ready 32 s after the override, and one logged 2,384 lines. At that rate a million series take hours.
Meanwhile `/-/ready` said "has damage that it cannot mend yet", and further overrides were taken. The outcome was right each time.

**Cause.** `copyFragment` asked the peers anew for each unreadable chunk: twice to hear that they have lost it, and twice more to salvage it. The last attempt's failure stood until the next one ended.

**Fix.** Once a chunk is lost everywhere, the mend reads ahead to the end of the run of chunks that it cannot read, or whose replacements it cannot. It salvages the run as one range, and logs it once. That still keeps each sample that any of the three knows.
Meanwhile the status says that the replica is giving up samples, and it takes no further override.
With the case above on a busy machine, the replicas were ready after 0.3 s and not 16 s, each logged 2 lines and not about 2,140, and the same number of samples was left.

One salvage from the first loss to the end of the segment would be simpler, but it would fetch a whole page from each peer for every scattered chunk. A mend without an override still asks for each chunk, since a wider range could meet a peer's other damage.

**Test.** `TestAnOverrideOfDamageAsksForManySeriesAtOnce` and `TestAReplicaSaysThatItIsGivingUpSamples` in `internal/storage/replica`. `TestLostReplacementsAreGivenUpTogether` and `TestARunOfLostChunksKeepsWhatAPeerCanRead` in `internal/storage/store`.
