# A test took any answer for a saved draft

**Class:** flaky test. **State:** fixed.

**Found by** CI, on a busy machine.

**How it showed.** `TestAKilledBackupGoesOn` failed once with MinIO: the run after the kill wrote all 20 files again.

**Cause.** The test killed the backup as soon as the write of its draft had been answered, whatever the answer was. After a refusal by the store, or by the test's proxy, the client had no time to try again, so there was no draft.
The failed run kept no record of the store's answers, so this cause is inferred. 90 runs on two crowded cores all passed. With one planted 503, 8 of 8 runs failed with the same message.

**Fix.** The test waits for an answer with an `ETag`. It keeps the planted 503, and all its limits.
