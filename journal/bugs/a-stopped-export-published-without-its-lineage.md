# A stopped export published without its lineage

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** An export got SIGTERM after its last sample, while it asked for the cluster's lineage. It exited 1, but had replaced the night, with `lineage_unknown`, and the table then refused that night for good.

**Cause.** A cancelled question passed for one that the cluster could not answer, and the run went on.

**Fix.** The table now asks the cluster whether such a night is fresh. And a run that was cancelled before it publishes does not publish; `--resume` completes it.

**Test.** `TestARunThatIsStoppedAtItsLastQuestionPublishesNothing` in `internal/transfer/export`.
