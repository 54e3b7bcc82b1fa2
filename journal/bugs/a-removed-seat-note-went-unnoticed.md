# A removed seat note went unnoticed

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A seated spare's folder was emptied while it ran. It refilled and said ready, but without `seat`, and never started again. Removing only `seat` did the same. A removed `log/leaps` was not noticed either.

**Cause.** `seat` was written only on a move, and `leaps` only when the list changed.

**Fix.** A running node looks for both, and writes a missing one again. That costs a `stat` every 10 s, and one with each check of the log's files. A spare that stops within those 10 s still refuses to start. Damage to `leaps`, and a removed `settings` note, are not looked for.

**Test.** `TestARemovedSeatNoteIsWrittenAgain` and `TestRemovedLeapsAreWrittenAgain` in `internal/storage/replica`.
