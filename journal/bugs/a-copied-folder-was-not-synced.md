# A folder that was copied in was not synced

**Class:** loss. **State:** fixed.

**Found by** a model that had not written the code. In its run of random faults, a power cut followed the return of a machine on an old disk, and that machine's nodes would not start again.

**How it showed.** Each of a shard's replicas was stopped in turn, had its folder put back with `cp -a`, and was ready before the next was touched. Five seconds later the power went, on ext4 disks that dropped what was not synced.
The stores could not be opened, and no replica had anything to refill the others from. Commit fd531f7c does the same. It takes copies within the kernel's 30 s of writeback.

**Cause.** A replica syncs what it writes, and took the files that it found for durable. So it was ready while its store was only in the page cache.

**Fix.** A storage node syncs its folder's files when it starts. Syncing the whole file system would wait for other programs' writes.

**Test.** `TestAFolderThatWasCopiedInOutlastsAPowerCutOnceItIsSynced` in `internal/storage/replica/datadir`.
