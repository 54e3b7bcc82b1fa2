# A stop while a folder was replaced let the next run delete both exports

**Class:** loss. **State:** fixed.

**Found by** a model that tested the clients independently, and by a model that checked the limits which the project's journal and manual admit.

**How it showed.** `--out` was a folder with a `.keep` file and an earlier export of 32 parts. The client was killed while it exchanged the parts. `--resume`, with the root down, deleted the whole earlier export and the new parts that it had not yet moved, and exited with 1. One rename that failed with EIO did the same: 4 of 8 parts were left.

**Cause.** Nothing recorded that an exchange was under way. The next run guessed it from `--out` being absent, which such a folder never is. It took the moved parts for damage, and emptied the staging folder, where the earlier export lay.

**Fix.** The renames are recorded before the first, and an error or the next run takes them back: see [Taking a replacement back](../taking-a-replacement-back.md). The staging folder is never emptied while that record exists. Meanwhile the folder holds a file that no Parquet reader can open, so `*.parquet` fails where it gave half a night. The same record covers single files, and folders on file systems that cannot swap two names. Files that an earlier release had set aside have no record, so the job stops and names them.

Our first version took a failed `lstat` of the folder for its absence, and left the guard in it. A sweep of 351 real runs, with one kind of system call failed or killed by strace in each, found that.

**Test.** `TestAfterAKillAtAnyCallTheNextRunLeavesAWholeExport`, `TestTheEarlierExportOutlivesTheLossOfTheNewOne` and `TestWhatAnEarlierReleaseSetAsideIsKept` in `internal/transfer/export`.
