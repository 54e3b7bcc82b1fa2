# A backup or a restore could fail just because one of its tasks had succeeded

**Class:** promise. **State:** fixed. No release had it.

**Found by** a model that read the code. It was never seen on a cluster.

**How it showed.** In the test, the whole job ended with `request canceled, context canceled`. Nothing would have been lost, and a second run would have gone on from there.

**Cause.** A task that seems silent or slow gets a second attempt, which begins by signing a URL for each file that it reads. If the first attempt won while the second waited for a renewal of the credentials, the second was cancelled, and its signing failed. A failure to sign ends the job, so the attempt offered its error to the driver. The `select` that should have noticed the cancellation picks at random when the driver is ready too.

**Fix.** An attempt that has been cancelled reports no failure to sign. Signing an upload's parts already had that rule.

**Test.** `TestAnAttemptThatLosesWhileItSignsItsSourcesFailsNoJob` in `internal/transfer/driver`.
