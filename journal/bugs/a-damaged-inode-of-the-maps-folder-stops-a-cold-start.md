# A damaged inode of the map's folder stops a cold start

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** One bit flipped in the inode of one node's folder `map`. After a cold start, all reads got 503: the map waited for that node, which ran. Release cbf88cf3 does the same.

**Cause.** By the code, [the repair of a damaged file](a-damaged-inode-of-the-map-stopped-a-cold-start.md) must rename the folder, which ext4 refuses if the folder's own inode is damaged.

**Fix.** The placer then saves in a new folder `map.2`, or the next free number. The folder with the highest number is the current one, even if a repair makes an earlier one readable again: a node that started without its copy counts its saves from 1, so those numbers cannot decide.
An older release does not find the new folder. It takes the disk for an empty or old one, as it did before.

**Test.** `TestAFolderWithADamagedInodeIsLeftBehind` in `internal/storage/placer`. It injects the errors, with and without a restart. The fix was not tried on a real ext4 with a flipped bit.
