# An unreadable log with lost writes was deleted

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** After a return to older disks, a log in `damaged` had the last copy of confirmed writes. One open of its file failed during a scrub, and the log was deleted.

**Cause.** The [fix for damaged inodes](a-damaged-inode-stopped-its-node.md) skipped such a file, so that the folder would be cleared away. A log without entries counts as held. Blocks that could not be read had always passed for zeros, with the same result.

**Fix.** `wal.LastRemaining` reports a failed open, and a failed read after the last header. A log of which nothing is known is kept. One whose end is unknown goes only if the shard has had no cold start since its last readable entry.

**Test.** `TestALogWithLostWritesIsKeptWhileItCannotBeRead`.

**Cost.** A log whose last file has a damaged inode stays in `damaged` until `fsck` has run.
