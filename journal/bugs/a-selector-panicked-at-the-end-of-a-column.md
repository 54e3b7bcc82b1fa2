# A selector panicked at the end of a column

**Class:** crash. **State:** fixed.

**Found by** a model that had not written the code, in 1,000 random queries that it compared bit for bit with commit fd531f7c's answers.

**How it showed.** One series had a reading on each full hour for 90 days. A query for it with a step of an hour got 500 if it began at 23:00 UTC, which is midnight in Oslo. The other 23 starts passed. No release had it.

**Cause.** A new shortcut copies evenly spaced samples, and takes their interval from the first two. Whether they are even is decided once for a piece. If a column of 1,536 steps ended just before the piece's last sample, only that one was left.

Two things hid it. The cache of results answered each later start from the first, so a loop over starts computed only one. And the log had only the reader's stack, since `iter.Pull` passes a panic on without its own.

**Fix.** The shortcut needs two samples. An operator's panic is now logged where it happens.

**Test.** `TestOneSampleOfAnEvenRunIsLeftForTheNextColumn` and `TestAPanicIsLoggedWithItsOwnStack` in `internal/promql`.
