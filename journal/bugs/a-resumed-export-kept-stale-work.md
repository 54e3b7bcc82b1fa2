# A resumed export kept stale work, and said that it was complete

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** `export --resume --allow-partial` exited with 0, but lacked a confirmed write and held a deleted series. A shard had been away while the saved work was compared, and was back when the export went on.

**Cause.** A comparison that lacked a shard was given up for all ranges, with a warning. We had assumed that the shard would stay away, so that the result would be partial anyway.

**Fix.** A range that cannot be compared is done again. It is then fresh, or names its gap.

**Test.** `TestResumeRedoesWhatItCannotCompare` in `internal/transfer/export`.
