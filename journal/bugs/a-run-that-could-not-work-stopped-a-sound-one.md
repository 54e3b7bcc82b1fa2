# A second export that could not run still stopped the first

**Class:** promise. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** While a job ran, a second was started for the same place, with a `--server` that was dead or of another cluster. It took over, and both exited with 1.

**Cause.** Only `--in-cluster` asked a server before it took the record.

**Fix.** An export from the client [surveys its query first](../a-manifest-is-never-deleted.md#what-it-costs). That also covers a mistyped selector.

**Test.** `TestARunThatCannotPublishDoesNotTakeOver` in `internal/dev/exportsim`.
