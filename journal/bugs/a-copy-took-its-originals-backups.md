# A copy of a cluster took over its original's backups

**Class:** promise. **State:** fixed. It was never released.

**Found by** a model that tested backups and the archive as an operator would.

**How it showed.** A copied folder backed up to the original's place without complaint. The original's next backup was refused, as if it had lost data.

**Cause.** Both have one id, and both continue the last backup's logs. Whichever came first won.

**Fix.** `sluice up` writes a random `copy` into the topology of a folder that has a new path, and the catalog records that beside the id. It cannot tell a move from a copy, so a moved folder needs `--take-over` once.

**Test.** `TestACopyOfAFolderReleasesNothingOfItsOriginal` in `internal/dev/e2e/bucket`.
