# Import left out a folder's files by their endings

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried files as people save them, and by one that followed the manual as an operator.

**How it showed.** A folder gave 1 of its 3 samples, with exit status 0 and no word. Files that ended in `.tsv`, `.txt`, `.gz`, `.pq`, `.native` or nothing were left out, though the manual says that the content decides the format.
So a bucket's prefix of `native` backups could not be restored either. A pattern there gave "file does not exist", and each key had to be typed.

**Cause.** The walk of a folder knew four endings. Patterns were left to the shell, which cannot list a bucket.

**Fix.** [Every file in a folder must be data](../a-folder-means-its-contents.md), but for hidden names and schedulers' markers. `import` and `verify` take a prefix or a pattern in a bucket.

**Test.** `TestTheContentOfAFoldersFilesDecidesTheirFormat` in `internal/transfer/upload`, and `TestOneCommandRestoresAPrefixOrAPattern` in `internal/dev/e2e/bucket`.
