# A restore that could not attach saved nothing

**Class:** promise. **State:** fixed before any release.

**Found by** an independent tester (a model).

**How it showed.** Beside deletions of another series, five a second, a restore from the archive exited with 1 and no sample. So it did while the root and a leader ran different releases.

**Cause.** To keep a late attachment from undoing a deletion, attachments got a write's gate, and their call a new name. That gate refuses after any deletion on the shard, and an attachment lasts far longer than a write. The restore wrote a day in its place only if a file was lost.

**Fix.** Once the retries of one attachment have run out, the restore says so, and writes that day and all that it has not begun. It still fails if an attempt could not be withdrawn. A narrower gate was not built: the store keeps only the index of its last deletion, and an erasure of one series over all time would close a gate by days too.

**Cost.** Such a restore first waits for `--retry-for`, is slower, and needs room on the disks until the days are archived again.

**Test.** `TestDaysThatCannotBeAttachedAreWritten` in `internal/dev/e2e/bucket`.
