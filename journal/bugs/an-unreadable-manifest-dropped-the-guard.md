# Another cluster's backup was replaced if its manifest could not be read

**Class:** loss. **State:** fixed.

**Found by** a model that followed up leads in the handling of files.

**How it showed.** With EIO on the manifest, a newer version in it or its last bytes missing, a backup of 3,000 samples was replaced by another cluster's of 1, with exit status 0.

**Cause.** Every error in loading the manifest was taken for its absence. Buckets did the same with one that did not parse.

**Fix.** Only a manifest that does not exist is absent. Otherwise the job fails unless it has `--overwrite`, and keeps its work, since the next read may succeed.

**Test.** `TestAnExportWhoseManifestCannotBeReadNeedsOverwrite` in `internal/transfer/export`.
