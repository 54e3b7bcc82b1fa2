# Import's comparison gave up too soon

**Class:** hang. **State:** fixed before any release.

**Found by** an independent tester (a model), who set out to break [import's new questions](../a-second-reading-is-a-question.md).

**How it showed.** With two replicas down for 25 s, `import --retry-for 2m` failed after 15 s. And `--replace` of a contested sample failed, with the advice to use `--replace`.

**Cause.** The comparison is an export, and took every failure of an export for final.

**Fix.** It goes on from where it was, for as long as a write would be retried. A replacement of one instant needs only a listing. If a longer one must read a contested sample to rule out kin, it prints the command that skips the comparison.

**Test.** `TestTheComparisonIsRetried` and `TestAReplacementHasAWayPastAContestedSample` in `internal/transfer/upload`; `TestAContestedSampleIsAnErrorUntilItIsSettled` in `internal/dev/e2e/upgrade`.
