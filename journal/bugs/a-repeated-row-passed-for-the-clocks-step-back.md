# A repeated row passed for the clocks' step back

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A logger had autumn's repeated hour only once, and a download repeated its row of 02:15. That reading was saved twice, an hour apart, and the next two an hour late, with exit status 0.

**Cause.** Any single step back was believed, however short. Asking about equal times had ended only a part of that, since `--repeated-hour rows` is true of such a file.

**Fix.** If no time has two values, the step across the change must agree with the neighbouring steps. Otherwise import asks, and offers each single pass too.

**Test.** `TestAStepBackMustAgreeWithItsNeighbours` in `internal/importer`, and `TestAGeneratedSheetGivesItsSamplesOrNothing` in `internal/cli`.

**Cost.** A series with equal values and a gap at the change needs `--repeated-hour unbroken`.
