# A deletion freed a full disk, but the seal that needed the room was not tried again

**Class:** hang. **State:** fixed.

**Found by** the test suite, on a busy machine.

**How it showed.** On a full disk, a day is deleted to make room. In 13 of 800 runs the store then stayed at "index 60 is durable, of 101" until its next tick or write.

**Cause.** A job that ends clears the seal's error, since there may be room now. But if the seal is running just then, it fails afterwards and sets the error again. It also keeps the purged files open, so their room comes only when it has failed.

**Fix.** A seal that finds the disk full is tried again at once if any job has ended since it began. That cannot loop, since each try needs another job.

**Test.** `TestADeletionFreesAFullDisk` in `internal/storage/store`, unchanged, passed 2,000 of 2,000 runs under the same load.
