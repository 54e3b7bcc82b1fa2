# A test raced the finding of damage

**Class:** flaky test. **State:** fixed.

**Found by** a run of CI on a busy machine.

**How it showed.** A test damages one chunk on all three replicas, and starts them. `sluice up` waited for two minutes and failed, since a replica was not ready.

**Cause.** A replica with known damage is rightly not ready. The test passed only if `up` asked before the scrub had read that chunk.

**Fix.** The test waits until each replica is ready or names the damage. All that it then asserts is unchanged.

**Test.** `TestAnExportOfWhatNoReplicaCanReadFailsAlsoAfterAnEdit` in `internal/dev/e2e/replicas`.
