# `start` in a copied folder ran on the original's disks

**Class:** loss. **State:** fixed.

**Found by** a model that followed up leads from reading the code.

**How it showed.** Save 100 samples, stop, and copy the folder. Start the copy node by node with `start`, and delete the samples there. The original then had 0 of 100.

**Cause.** Only `up` looked whether the folder had moved.

**Fix.** Both commands call the same function, that of [the mirror image of this bug](up-overwrites-an-edited-data-dir.md). It rewrites all of `cluster.json` at once, so that the next `start` does not see half a move.

**Test.** `TestStartInACopiedFolderLeavesTheOriginalAlone` in `internal/dev/e2e`.
