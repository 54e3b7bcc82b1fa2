# An expected failure passed by chance

**Class:** flaky test. **State:** fixed.

**Found by** a developer (a model), in a run of the tree's simulations.

**How it showed.** `TestSmallFramesDoNotOverfillASlowLink` is expected to fail, since [its bug](small-frames-overfill-a-slow-link.md) is open. It passed in 2 of 24 runs, and each pass fails the whole test run.

**Cause.** The tree's simulation does not replay exactly, and one simulated cluster in twelve gets through three exports without blaming a sound node.

**Fix.** The test now demands that of ten clusters, which is stricter for a fix.

**Test.** That test itself.
