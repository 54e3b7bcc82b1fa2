# A damaged store with lost writes was deleted

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** After a return to older disks, a later disk came back without its log, and with a damaged inode of `store/LOCK` or a zeroed manifest. Its store had the last copy of confirmed writes, and was deleted within seconds.

**Cause.** A store in `damaged` was judged by its branch alone. That is its last cold start, which the older disks share. A refill that needed its room did not even look at the branch.

**Fix.** The entries from the branch through the manifest's index must include no cold start of the shard. Without a manifest, the end of the sound log that was beside it counts, which an empty file `REACH-*` records. Without either, the store may hold any later entry. My first try had no such file, and so kept every store that lost its manifest at a cold start. A log that had gone back alone [still misled](an-older-log-vouches-for-a-store-without-a-manifest.md). A refill puts the same question to its source. An heir's store names no branch, so an heir never deletes one for room.

**Test.** `TestADamagedStoreIsKeptOnlyIfARollbackMayHaveLostItsWrites`, `TestADamagedStoreWithLostWritesMakesNoRoomForARefill`.

**Cost.** A store that loses its manifest and its log at a cold start stays until an operator deletes it. If the disk has no room for a second store, the refill waits for that.
