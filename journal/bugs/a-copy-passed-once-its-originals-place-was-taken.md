# A copied folder ran on its moved original's disks once anything had taken the old place

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A cluster has its disks outside its folder. The folder is copied, the original is renamed, and a new folder takes its name. `up` started the copy on the original's disks, and a deletion there emptied both. With the place left empty it did so too, if `data_dir` had been edited since the last start.

**Cause.** [The earlier fix](a-copy-passed-for-its-moved-original.md) took any folder in the old place for the original. It compared only with the disks of the last start, and noted no inode at the first.

**Fix.** The old place holds the original only if it has the noted inode and the same cluster's topology, and the first start notes the inode too. The inode alone was not enough: a tester moved the folder's contents out, and had a new folder get the old number. A copy whose original has left is refused for any outside disk, since an edit before the copying looks like one after it. So the owner of such a copy now always has to delete `folder.inode`. [One case stays](a-copy-that-takes-its-originals-name.md).

That has since been replaced: `up --dir` [refuses every disk outside its folder](../refusing-in-place-of-guessing-at-launch.md).

**Test.** `TestOutsideDisksNeedTheTopologyAtEachStart` and the tests beside it in `internal/dev/e2e`.
