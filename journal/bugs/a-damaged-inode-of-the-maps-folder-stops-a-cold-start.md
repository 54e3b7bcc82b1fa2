# A damaged inode of the map's folder stops a cold start

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** One bit flipped in the inode of one node's folder `map`. After a cold start, all reads got 503: the map waited for that node, which ran. Release cbf88cf3 does the same.

**Cause.** By the code, [the repair of a damaged file](a-damaged-inode-of-the-map-stopped-a-cold-start.md) must rename the folder, which ext4 refuses if the folder's own inode is damaged.

**Fix.** None was tried. The map would need a second place, which older releases would not find.

**Test.** `TestAFolderWithADamagedInodeIsLeftBehind` in `internal/storage/placer`, expected to fail. It injects the errors, and covers only the save.
