# A test changed a limit under a running queue

**Class:** flaky test. **State:** fixed.

**Found by** the race detector, in a run of CI.

**How it showed.** It reported a test's write to the size of calls, against a read by the queue of the test's first request.

**Cause.** A queue looks for more work after its last request is answered. Since [a call's share is computed there](overload-lowers-what-a-shard-confirms.md), it reads that size even if it finds none. Only tests ever change it.

**Fix.** Both tests that do so wait for the queue to end.

**Test.** `TestTheRestOfACutRetryDoesNotUndoADeletion` and `TestALargeReplacementGoesOnAfterAnAttemptThatWasLost` in `internal/write`, under the detector.
