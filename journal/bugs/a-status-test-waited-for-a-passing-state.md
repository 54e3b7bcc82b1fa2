# A test of the status waited for a state that passes

**Class:** flaky test. **State:** fixed.

**Found by** a model that ran the end-to-end tests for another fix. It failed in 3 of 6 series of three runs.

**How it showed.** `TestStatusAndCancel` kills one replica and freezes another. It then waited two minutes in vain for a status that lists exactly those two, and an export that waits for them.

**Cause.** The third replica finds out after some seconds that it reaches neither peer, and is then listed too, as it should be. The test passed only if the export's wait showed before that.

**Fix.** The test waits for the lasting state, and checks the name and reason of all three replicas. It then passed 24 times of 24.

**Test.** `TestStatusAndCancel` in `internal/dev/e2e/operations`.
