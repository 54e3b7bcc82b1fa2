# One expired point has all reported as rejected

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A request of OTLP had 500 fresh points, and one that was older than the retention. The 500 were saved, but the answer called 501 rejected. `target_info` got thousands of samples for days without a point.

**Cause.** The answer counts refused samples, up to the number of points. The decoder makes up a sample of `target_info` for every 150 s between the first point and the last, and each expired one counts. So does each bucket of a histogram.

**Fix.** None yet.

**Test.** `TestOneExpiredPointIsReportedAsOne` in `internal/httpapi/ingest`, expected to fail.
