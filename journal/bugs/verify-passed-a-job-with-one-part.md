# Verify passed a split job of which one part existed

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** Three of four parts failed, and `sluice verify parts/*` exited with 0 for 26 of 100 series. A plan of one part passed below its `--min-series`, and when it was empty.

**Cause.** Parts were joined only if there were several, and only a range of keys marked an export as a part.

**Fix.** A part's manifest names its plan. A lone part of several exits with 3, which means sound but not whole, so a machine can still tell that its own part is undamaged. A plan's only part gets the plan's guards. An export with `--after` or `--through` and no plan is what its user asked for, and still exits with 0.

**Test.** `TestVerifyPassesOnlyAWholeJob` in `internal/dev/e2e/nightly`.
