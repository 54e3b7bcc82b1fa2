# The placeholder of a single file could replace its own commit's manifest

**Class:** promise. **State:** fixed.

**Found by** the simulation of exports, in one of its first 3,000 schedules, before any release had it.

**How it showed.** A dead run's manifest arrived just after its successor had looked. The simulation's rule that no ETag ever returns caught what followed.

**Cause.** The successor began the commit again, with the placeholder. So an ETag came back, which is what a late write needs to land.

**Fix.** The placeholder [gives way to its commit's manifest](../a-manifest-is-never-deleted.md#what-we-got-wrong).

**Test.** `TestAManifestThatArrivesWhileItsCommitIsFinishedStays` in `internal/dev/exportsim`.
