# Splitting an old segment punched holes in a hard-linked copy

**Class:** loss. **State:** fixed.

**Found by** a model that read the project's own manual, and then reproduced it.

**How it showed.** A store of a9136c6 with 60 days in one segment is copied with `cp -al`, and upgraded. The copy kept its size of 5,372,455 bytes, of which 225,280 were left on disk.

**Cause.** A large segment is split a front at a time, and each front is freed by a hole, which all links to the file share.

**Fix.** A file with another link gets no hole. It is then rewritten once there is room for all of it, as on a file system without holes. The store's own earlier name for the file is gone by then, since the job that removes it counts as one of its readers.
Links are still no copy of a whole node: the files of its log are written in place, so the manual's warning stays.

**Test.** `TestKeepTailSparesAHardLinkedCopy` in `internal/storage/store/disk`.
