# Clients can take or see more than their share

**Class:** security. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Exports with one `Sluice-Job` header pass `--max-exports`. `/metrics` shows anybody the tokens' names. Clients that never read can take all connections.

**Cause.** A job has one place for any number of queries, and the metrics are public. Slots are not counted by address; that has no test yet.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestOneJobsNameDoesNotLiftTheLimitOfExports`, `TestMetricsNameNoTokenToAStranger`.
