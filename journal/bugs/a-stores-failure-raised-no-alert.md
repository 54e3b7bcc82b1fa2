# A night that the object store had refused raised no alert

**Class:** promise. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** A job failed on a lost upload, a missing bucket or a quota. The root counted it as `bad_request`, which `SluiceExportsFailing` leaves out.

**Cause.** A store's final refusals have that code, so that nothing retries them, and the job reported the code as its outcome.

**Fix.** The job reports a store's refusal, or any such failure while it publishes, as `unavailable`. The error that the user sees is the same.

**Test.** `TestAStoresFailureIsNotReportedAsTheUsersMistake` in `internal/transfer/export`.
