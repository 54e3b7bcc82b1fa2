# `verify` joined parts of two cutoffs if one named none

**Class:** wrong answer, in mixed releases. **State:** fixed.

**Found by** a model that tested [the one cutoff of a result](../one-cutoff-for-a-result.md) independently.

**How it showed.** A client of the last release exported one part of `sum_over_time(m[30d])`, the cutoff moved, and a new client exported the other. The series counted 5 and 4 days, and `verify` said complete.

**Cause.** The comparison left out parts without `cutoff_ms`. A checkpoint without one was likewise given the cutoff of the day on which it resumed.

**Fix.** If any part looked back into expired time, one that names no cutoff is refused, and has to be exported again. Its time would not do, since a new retention moves the cutoff at any hour. Such a checkpoint starts again.
[Parts still join](parts-of-the-last-release-join-across-cutoffs.md) if none of them records a cutoff, as when the last release made them all.

**Test.** `TestPartsWhoseStepsLookedBackToTwoCutoffsDoNotJoin` in `internal/transfer/upload`, and `TestAnExportOfTheLastReleaseResumesWithOneCutoff` in `internal/dev/e2e/retention`.
