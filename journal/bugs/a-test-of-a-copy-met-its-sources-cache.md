# A test of a copy from VictoriaMetrics met that program's cache

**Class:** flaky test. **State:** fixed.

**Found by** CI, on the day on which the test was extended.

**How it showed.** `TestSendersVmagentAndVmctl` adds a series to the source for which Sluice has another value, and wants the manual's check of the copy to fail. Once it passed.

**Cause.** Probably a cache; the failure was not repeated. VictoriaMetrics keeps the series that a selector has found, for up to 10 s after new ones have come. The test waited for the new series by its name, but the check uses a selector that it had used a moment before.

**Fix.** The test waits until the check's own selector finds the series.

**Test.** That test.
