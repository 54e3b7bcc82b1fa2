# A job waited silently for a frozen one's lock

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A job was paused while it wrote a table's metadata on a disk. The next one waited without end, and without a word.

**Cause.** The wait for the folder's lock had no bound.

**Fix.** It names the lock after 10 s, and fails after 30 minutes. It cannot take the lock away, since the frozen job would then rename its file over a newer one.

**Test.** `TestAFrozenJobsLockIsNamed` in `internal/base/objects`.
