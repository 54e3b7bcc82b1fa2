# A passing read error gave up a sound file

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** On each replica, opening a merge's output failed once with EIO. Exports failed until a restart, and the runbook said to delete the samples.

**Cause.** `Store.openFile` returned a dead handle and no error. The merge committed that, and nothing opened the file again. An error at a start did the same, and one on the manifest set the whole store aside for good.

**Fix.** A job fails if its output cannot be opened, and is tried again. My first try failed every such commit, and so broke the undoing of a mend, which lists missing files on purpose. A file that cannot be opened at a start is tried again at each read, so its mend succeeds without a peer. If no peer has a store to copy, a replica takes its own back from `damaged` once that opens, if its history and branch are still the log's.

The tester also saw that a file stayed until the next start if its removal or the manifest's sync had failed, with samples that might be deleted later. The store now remembers such files, and removes them.

**Test.** `TestASealThatFailsLeavesNothingBehind`, `TestAReadErrorAtEveryStartCostsNothingOnceItHasPassed`.

**Cost.** None. [Logs](a-lasting-read-error-sets-sound-logs-aside.md) are not taken back.
