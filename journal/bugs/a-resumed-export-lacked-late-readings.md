# A resumed export lacked the readings that had come between its runs

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed the manual as an operator and a planner.

**How it showed.** A night's run was killed midway, and late readings arrived. The same command, with `--resume`, exited with 0, and had 14,312,585 of 14,378,635 rows. The manual says to pick up late readings in just that way.

**Cause.** Saved ranges were kept as they were. Only the manifest's `began` showed that.

**Fix.** A root [computes each saved range's trailer](../comparing-before-resuming.md), and the ranges that differ are redone. For 200,000 series, the trailer took about a quarter as long as the export. Asking whether the range of time has changed is cheaper, but blind to the selector.
A range of time that had not ended when the job began is not compared, and the job says so.

**Test.** `TestAResumedNightHasTheReadingsThatCameLate` in `internal/dev/e2e/nightly`, and `TestResumeRedoesWhatHasChanged` in `internal/transfer/export`.
