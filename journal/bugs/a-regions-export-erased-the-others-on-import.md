# A region's export erased the others on import

**Class:** loss. **State:** fixed.

**Found by** two independent testers (models), in release cb4f9845.

**How it showed.** A day was exported with the operator's token, and then with one that is limited to the north. An import of both files into a new cluster saved 10 of 20 series, and exited with 0.

**Cause.** A later export decides by lacking a sample, within what it has asked for. Import took that from the manifest's `match`, and never read its `scope`. So the south seemed deleted.

**Fix.** [Selectors now come only with their scope](../selectors-that-come-with-their-scope.md). A manifest gives them narrowed.

**Test.** `TestARegionsExportDeletesNoOtherRegionOnImport` in `internal/dev/e2e/teams`.
