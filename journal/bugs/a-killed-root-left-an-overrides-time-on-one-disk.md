# A killed root left an override's time on one disk

**Class:** promise. **State:** fixed.

**Found by** a model that read the code for leads, and then shown on real processes.

**How it showed.** One replica was frozen, and another came back empty and took an override. The root was killed while it waited for the frozen one. Two minutes later the third replica still had no time of the override.
Had the second then gone away before any query, [warnings](exports-name-no-gap-after-an-override.md) would have had no date, or that of an earlier override.

**Cause.** Only the root told the replicas that had not taken the override, and only after all had answered or timed out. Otherwise a replica asked its peers at its next scan.

**Fix.** The replica that takes an override sends its time to both peers at once. The call by which peers ask for the time now carries it both ways. If that call is lost too, the next scan still asks.

**Test.** `TestAnOverridesTimeReachesASecondDiskWithoutItsRoot` in `internal/dev/e2e/replicas`.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestAnOverrideOutlastsACrashOfItsRoot`.
