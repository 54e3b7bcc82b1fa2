# A restore succeeded over a damaged file

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A cluster's archived day had a damaged file. The advised `restore --as-of` of an earlier backup said "9600 samples saved", exited 0, and every export of the day still failed. So it went with `--replace`.

**Cause.** An attachment took a series with equal sums for present, wherever its stub pointed. The check after it read the restored backup's files, and not those that the cluster reads.

**Fix.** If the day has a stub of another version, equal series are written instead, which reads their chunks, and fails. That left `--replace`, which reads nothing and is only laid over the stub. A tester added a lost patch with other series than the restored ones. So in a cluster with an archive, every day that is written is read back. Deleting the day first makes either restore work.

It costs: an earlier backup's day that has changed since is written whole, and each written day is scanned once more, through one root.

**Test.** `TestARestoreDoesNotSucceedOverADamagedFileOfItsDay` in `internal/dev/e2e/bucket`.
