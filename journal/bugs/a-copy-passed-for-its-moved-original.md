# A copied folder ran on its original's disks once the original had moved

**Class:** loss. **State:** fixed.

**Found by** a model that tested the launcher independently.

**How it showed.** A cluster has its disks outside its folder. The folder is copied, and the original is then renamed. `up` starts the copy on the original's disks, so a deletion there deletes from both.

**Cause.** A copy was known by finding its original in the earlier place. With that place empty, it passed for the moved folder.

**Fix.** Each later start notes the folder's inode in `folder.inode`. A rename keeps that number, and a copy does not. A folder with another inode, whose earlier place is gone, is refused if it would use an outside disk of its last start.
A move to another file system looks the same, so it needs one more step: deleting that file, as the message says. A mark on the disk was weighed, but it would go to whichever folder starts first, and that may be the copy.
A folder that this release has not yet started has no such file, and passes as before.

That has since been replaced: `up --dir` [refuses every disk outside its folder](../refusing-in-place-of-guessing-at-launch.md).

**Test.** `TestOutsideDisksNeedTheTopologyAtEachStart` and the tests beside it in `internal/dev/e2e`.
