# Exports inside an imported folder were neither verified nor put in order

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** Each of these exited with 0. The first two were right if the exports were named one by one.

- `sluice import night` saved 4 of 5 samples of an export that lacked a part.
- `sluice import backup` brought back a sample that the later backup showed as deleted.
- The rows of an interrupted export, in `DAY.partial`, were taken.

**Cause.** A folder was walked by rules of its own, and read as one table. No manifest was looked at.

**Fix.** [Every argument is first expanded to files and exports](../a-folder-means-its-contents.md), by the one piece of code that walks. Teaching the walk about manifests would have left two ways to drift apart. Each file now gets its own inference, so a folder of many small ones is slower, and may need `--date-order`.

**Test.** `TestTheExportsInAFolderAreVerified`, `TestTheLaterBackupInAFolderDecides` and `TestAnUnfinishedExportIsNeverRead` in `internal/transfer/upload`.
