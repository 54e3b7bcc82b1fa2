# One lost file kept sound ones out of a restore

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With 2 of 15 files lost, a restore saved nothing, and said that nothing else was left out. Without `catalog.json`, one damaged old manifest barred the restore of a whole later backup.

**Cause.** A task read all files of a shard's day through one index, which ended at its first error. So did the search for manifests.

**Fix.** The index passes over a damaged chunk, or the rest of a file that it cannot read, and the task names each such file. A manifest that cannot be read is named, and fails the command only if it may be that of the wanted backup.

Nobody knows which series a lost patch had, so they come from the earlier files, and the message says so. With `--replace`, those outdated values would have overwritten corrections. That shard's day is then restored without replacing.

**Test.** `TestOneBadFileCostsARestoreOnlyThatFile`, with a mutant, and `TestWithoutTheCatalogADamagedManifestCostsOnlyItsBackup` in `internal/dev/e2e/backup`.

**Cost.** One optional field in a task, and one in its outcome. A worker passes over nothing unless it is asked to, since an older client would overlook the names and exit with 0.
