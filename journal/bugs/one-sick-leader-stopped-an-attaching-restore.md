# One sick leader stopped a restore from the archive

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** In a new cluster, a leader that alone could not read the bucket failed every restore. And a deposed leader whose disk hung held a restore up for as long as it hung.

**Cause.** Only a replica with stubs counted as lacking the archive, and a new cluster has none. The hung replica answered by the last view of its stuck goroutine, in which it led.

**Fix.** A leader that alone cannot read the archive hands over, with or without stubs. A stalled replica does not say that it leads, and an attachment ends when its replica stops leading, so the server turns to the next.

**Cost.** None known.

**Test.** `TestALeaderThatCannotAttachHandsOver` and `TestALeaderWhoseDiskHangsHoldsUpNoAttachment` in `internal/storage/replica`.
