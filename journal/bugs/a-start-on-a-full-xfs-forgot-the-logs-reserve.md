# A start on a full XFS forgot the log's reserve

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Another program filled three XFS disks, and the power failed. After the start the shard had no leader. An export failed after 40 s, and a deletion got 503.

**Cause.** The log keeps 256 KiB allocated beyond the end of its file. A start found that space by allocating it again. XFS first sets aside room for the whole range, allocated or not, so it refused. No term's first entry then seemed to fit.

**Fix.** A start asks the file system which extents the file has, with `FS_IOC_FIEMAP`. It still allocates what is missing, which also serves a tmpfs, where there is no such call.
The file's count of blocks would have been simpler to read, but includes the blocks of its extent tree. A longer file would record the fact, but the logs of cbf88cf3 have none.

**Test.** `TestALogThatOpensOnAFullDiskFindsTheRoomThatItHeldBack` in `internal/dev/e2e/replicas`, on real file systems. A first test with a whole cluster elected a leader even without the fix. After a small write, the file's padding is enough for that.

**Cost.** A start makes up to one system call for each block that is held back.
