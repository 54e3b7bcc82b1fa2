# Two local exports could hold the staging lock at once

**Class:** loss. **State:** fixed.

**Found by** a model that followed up leads in the handling of files.

**How it showed.** Three jobs overlapped, and one was held for 3 s between opening the lock's file and locking it. Another exited with 0, and published a file with 1,992,160 NUL bytes. By reading, a job that ran inside its `--out` also took another lock than one from elsewhere.

**Cause.** A job that ends removes the lock's file, and nobody checked that the locked file still had its name. Where the staging folder lies depended on the working folder and on the user's rights.

**Fix.** After locking, a job compares the file with the path, and tries again if they differ. It takes the staging folder that an unfinished run has left, in either place, and yields to a job that holds the other.

**Test.** `TestALockOnARemovedFileIsNoLock`, `TestOneExportAtATimeFromAnyWorkingFolder` and `TestAStoppedRunIsMendedFromAnyWorkingFolder` in `internal/transfer/export`.
