# An upgrade keeps needless copies

**Class:** promise. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Restart cbf88cf3 five times, trim, upgrade, and put one replica on an older copy. Or drain an upgraded node beside two old voters. Its store stays in `overridden`.

**Cause.** The peers have forgotten those leaps, or lack `shard.holds`, and nothing asks again.

**Fix.** None yet.

**Test.** None yet.
