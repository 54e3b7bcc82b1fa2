# An upgrade keeps needless copies

**Class:** promise. **State:** closed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Restart cbf88cf3 five times, trim, upgrade, and put one replica on an older copy. Or drain an upgraded node beside two old voters. Its store stays in `overridden`.

**Cause.** The peers have forgotten those leaps, or lack `shard.holds`, and nothing asks again.

**Fix.** For the drain, the leaving node at first compared the old voters' greetings itself. That code went when [cbf88cf3 ceased to run beside current nodes](../only-the-last-release-runs-beside-us.md#the-second-time).

The older copy stays, on purpose. Its last entry lies between two leaps that are remembered, and cbf88cf3 kept no record of what came between. A disk with lost writes from that stretch looks just the same. It takes a copy from before an upgrade from cbf88cf3, and the page on upgrading says when to delete it.

**Test.** `TestAnOldDiskIsKeptIfItsPeersHaveForgottenTheLeapsSince`.
