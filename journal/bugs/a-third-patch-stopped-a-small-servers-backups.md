# A day's third patch stopped all backups on small servers

**Class:** promise. **State:** fixed.

**Found by** a developer (a model), while measuring the cost of another fix.

**How it showed.** With query servers of 64 MiB and 100,000 series, every backup failed for lack of memory once a day had two patches and changed again.

**Cause.** A patch holds the index of each earlier file, so its need grows with their number.

**Fix.** A worker that a patch can never fit asks for the whole day, which needs no index.

**Test.** `TestAPatchThatCanNeverFitAsksForTheWholeDay` in `internal/transfer/worker`.

**Cost.** Such servers write whole days more often.
