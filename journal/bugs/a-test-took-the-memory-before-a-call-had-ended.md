# A test took all memory before a call had ended

**Class:** flaky test. **State:** fixed.

**Found by** a run of CI under the race detector.

**How it showed.** A request that should have found no memory for its keys was saved. That happened in 160 of 9,600 runs side by side.

**Cause.** The test set its scene as soon as its first write was answered. That write's call was then still ending, and probably still held memory, so that reserving all of it failed.

**Fix.** The test waits until that call has ended. None of 9,600 runs then failed.

**Test.** `TestARequestWithoutMemoryForItsKeysHoldsUpNoOther` in `internal/write`.
