# A copy that takes its original's name runs on the original's disks

**Class:** loss. **State:** fixed.

**Found by** a model that tested [the fix for stray copies](a-copy-passed-once-its-originals-place-was-taken.md) independently.

**How it showed.** A cluster has its disks outside its folder. The folder is copied, the original is renamed, and the copy gets its name. `up` starts the copy on those disks, and a deletion there is one for the original too.
A later tester made a proper copy, with disks of its own, and copied that again before its first start. Both ran on the same disks.

**Cause.** A folder in the place of the last start is taken for the original, whatever its inode. And a folder records only that place, so two copies that have never run know nothing of each other.

**Fix.** Nothing in the folder tells such a copy from a folder that was put back from a backup. So `up --dir` [refuses every disk outside its folder](../refusing-in-place-of-guessing-at-launch.md), and the operator vouches for those with `--topology`.

**Test.** `TestACopyThatTakesItsOriginalsNameIsRefused` and `TestACopyOfACopyThatHasNeverRunIsRefused` in `internal/dev/e2e`.
