# Deletions of lists used up a full disk's reserve, so that deleting whole days freed nothing

**Class:** hang. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** With all three disks full, 32 deletions of 1,000 ids each got 204. After a rolling restart, a deletion of two whole days failed with "the disk is full". Where the log had room for 60 such
deletions, it got 204, and still nothing was free 45 s later. Writes stayed refused. After one list, or after 22, the same deletion freed 16 MB within a second.

**Cause.** Every deletion may use what the log holds back, and stays in the manifest until it is purged. Only their memory was bounded. Once the manifest takes over half of the store's 128 KiB,
no further one can be written, not even one that drops whole files. On real processes it took the restart too; why was not traced.

**Fix.** A leader with a full disk refuses any deletion but `*` once the waiting ones, twice in each of two manifests, would take three quarters of its free space and reserve. Two of those lists are now taken,
and after the restart the two days are freed within a second. A first version took the reserve's size for granted, and so counted it twice once it had been given up. The leader goes by its own disk only.

**Test.** `TestADayIsFreedOnAFullDiskAfterDeletionsOfLists` in `internal/storage/store`.
