# A refill that was interrupted in a large file began again from nothing

**Class:** promise. **State:** fixed.

**Found by** a model that tested the store and the replicas independently.

**How it showed.** In a test, the copied part of a file took 55 s to read, as a full day of 5.5 GB does at 100 MB a second. The refill began again. With 14 s it resumed.

**Cause.** It took a snapshot, and then read that part for its checksum. The source drops a snapshot that is unread for 30 s.

**Fix.** The copy [remembers each file's checksum so far](../waiting-for-a-refills-source.md#reading-the-copy-again). After a restart it reads its files first, and only then asks for a snapshot. Keeping the snapshot alive would have held the source's log for as long.

**Test.** `TestARefillResumesAfterReadingMuchAgain` in `internal/storage/replica`.
