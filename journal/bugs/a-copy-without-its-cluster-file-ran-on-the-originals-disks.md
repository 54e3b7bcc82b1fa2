# A copied folder without `cluster.json` ran on its original's disks

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A cluster has its disks outside its folder. The folder is copied without `cluster.json`, which looks like a file of old process ids. `up` started the copy, and a deletion there left the original 0 of its 100 samples.

**Cause.** Only that file says where the last start was. Without it the folder was taken to be in that place, so the checks for copies were passed over, although `folder.inode` showed a copy.

**Fix.** Such a folder is treated like [a copy whose original has left](a-copy-passed-once-its-originals-place-was-taken.md): it is refused for any outside disk, until `folder.inode` is deleted.

That has since been replaced: `up --dir` [refuses every disk outside its folder](../refusing-in-place-of-guessing-at-launch.md).

**Test.** `TestOutsideDisksNeedTheTopologyAtEachStart` and the tests beside it in `internal/dev/e2e`.
