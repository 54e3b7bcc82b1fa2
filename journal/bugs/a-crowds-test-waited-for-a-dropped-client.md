# The test of a crowd waited for a client that had been dropped

**Class:** flaky test. **State:** fixed.

**Found by** a run of CI under the race detector, at a load of about 400 on 32 cores.

**How it showed.** The test waited a minute for the last of 281 refusals, and its served clients timed out meanwhile.

**Cause.** Probably a client that was kept from sending its request for seconds. The gate rightly drops such a one with 503, which the test counted as neither served nor refused.
The log does not have that status, but clients that we held up for 9 s were dropped.

**Fix.** Up to 16 of the 300 clients may get 503 and ask once more. Any other unexpected status now fails the test at once. At first they could all retry without end, which a reviewer found too lenient.

**Test.** `TestCrowdIsServedOrRefusedAndLeavesRoom` in `internal/httpapi/gate`.
