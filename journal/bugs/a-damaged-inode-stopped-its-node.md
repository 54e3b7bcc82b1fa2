# A damaged inode stopped its node

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** One flipped bit in a segment's inode on ext4, and the node exited at every start.

**Cause.** ext4 and XFS report such damage as EBADMSG or EUCLEAN, and only EIO counted as damage. The store's lock, its folder's list and the log's state did not class their errors at all.

**Fix.** `disk.IsUnreadable` has the list, and all of those use it. That alone would have moved the hang to the next refill or drain, since no call can remove such a file. So a folder that cannot be deleted moves to `undeletable`. A store that cannot rename its history is refilled, and a new branch goes beside the old one.

**Test.** `TestADamagedInodeCountsAsDamage`, `TestAReplicaMendsAnyFileWithADamagedInode`, `TestARefillPassesAFileThatCannotBeRemoved`, `TestAStoreWhoseNamesHaveDamagedInodesFollowsAReseed`.

**Cost.** The file keeps its room until `fsck` has run. A folder whose own inode is damaged cannot even move, so that is a dead disk.
