# An old release's record of a restore permitted a take-over

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Release cbf88cf3 restored an earlier backup into a new cluster. This release let that take over, and the latest backup then lacked a day.

**Cause.** Only the restore checked which backup it was.

**Fix.** The take-over makes the same check, on the run that the record names.

**Test.** `TestATakeOverNeedsAllThatIsLeftOfTheLatestBackup` in `internal/dev/e2e/backup`.

**Cost.** None. An old record of the latest backup still counts, though it does not say whether samples were refused.
