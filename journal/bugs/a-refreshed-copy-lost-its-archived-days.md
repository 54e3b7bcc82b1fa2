# A copy that got newer disks lost its archived days

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A staging copy was given its original's present disks, and started without a warning. The original's `--keep` then removed a file that the running copy read.

**Cause.** `sluice up` and the nodes asked only whether the catalog names the copy at all. Its hold stayed at the backup of its first start.

**Fix.** Each `sluice up` extends the hold to the latest backup. A node reports a failing archive unless the hold covers each of its stubs, which tells of a copy that is started otherwise.

**Cost.** A copy that is restarted pins its original's newer files too, until it is released.

**Test.** `TestACopyThatGetsNewerDisksKeepsTheirDays` in `internal/dev/e2e/bucket`.
