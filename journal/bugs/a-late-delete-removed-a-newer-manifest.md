# A dead run's `DELETE` removed the manifest of a newer export

**Class:** loss. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** On MinIO, a delayed request of an older run deleted the manifest of a newer one that had exited with 0. SeaweedFS kept it.

**Cause.** The commit counted on `If-Match` on a `DELETE`. MinIO never reads that header there, and R2's documents do not list it.

**Fix.** The commit [needs no conditional `DELETE`](../a-manifest-is-never-deleted.md), since it replaces the manifest in place.

**Test.** `TestALateManifestNeverLands` in `internal/dev/exportsim`, whose store ignores that condition.
