# An export that was stopped while it published did not say so

**Class:** promise. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** SIGTERM came while a completion hung. The job exited with only "terminated signal received", and the earlier manifest was gone. The manual promises a word about a half-published export.

**Cause.** The cause of a cancellation replaced the run's whole error.

**Fix.** What the run has left in the bucket is added to that cause. The earlier manifest now [stays](../a-manifest-is-never-deleted.md), too.

**Test.** `TestARunThatIsCancelledInItsCommitSaysSo` in `internal/dev/exportsim`.
