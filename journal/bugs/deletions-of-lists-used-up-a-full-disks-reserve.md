# Deletions of lists use up a full disk's reserve, so that deleting whole days frees nothing

**Class:** hang. **State:** open.

**Found by** a model that tested the store independently.

**How it showed.** With all three disks full, 32 deletions of 1,000 ids each got 204. After a rolling restart, a deletion of two whole days failed with "the disk is full". Where the log had room for 60 such
deletions, it got 204, and still nothing was free 45 s later. Writes stayed refused. After one list, or after 22, the same deletion freed 16 MB within a second.

**Cause.** Every deletion may use what the log holds back, and stays in the manifest until it is purged. Only their memory is bounded. Once the manifest takes over half of the store's 128 KiB,
no further one can be written, not even one that drops whole files. On real processes it took the restart too; why was not traced.

**Fix.** None was tried. A leader with a full disk could refuse deletions that free no whole file, well before they fill either reserve.

**Test.** `TestADayIsFreedOnAFullDiskAfterDeletionsOfLists` in `internal/storage/store`.
