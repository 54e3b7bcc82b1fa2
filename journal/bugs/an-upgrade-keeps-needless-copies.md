# An upgrade keeps needless copies

**Class:** promise. **State:** open, in the case that is named below.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Restart cbf88cf3 five times, trim, upgrade, and put one replica on an older copy. Or drain an upgraded node beside two old voters. Its store stays in `overridden`.

**Cause.** The peers have forgotten those leaps, or lack `shard.holds`, and nothing asks again.

**Fix.** The drain is fixed. A voter that knows no `shard.holds` has just said that it is ready, and its greeting shows its commit and its leaps. The leaving node compares those itself (`prover.wasShownBy`), unless the shard has had an override.

The older copy stays. Its last entry lies between two leaps that are remembered, and every record of what came between is gone. A disk with lost writes from that stretch looks just the same.

**Test.** `TestVotersOfAnOlderReleaseShowThatTheyHoldADisk`. `TestAnOldDiskIsNotKeptForForgottenLeaps` is expected to fail.
