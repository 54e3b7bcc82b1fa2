# `--keep` removed the last copy of what was deleted a moment ago

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** The backups paused for longer than `--keep`. Somebody deleted a metric by mistake, and the next run removed every earlier backup.

**Cause.** A backup's age counted from its own end, although `restore --as-of` needs it until the next one has finished.

**Fix.** It counts from the later of its own end and the next one's.

**Test.** `TestWhatKeepRemoves` in `internal/transfer/backup`, with a mutant. That test had required the wrong rule.

**Cost.** One more backup stays.
