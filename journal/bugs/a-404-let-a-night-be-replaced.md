# A 404 from a proxy let a night be replaced

**Class:** loss. **State:** fixed before any release.

**Found by** a developer and a second reader (models), by reading.

**How it showed.** Behind a proxy that answers 404 for `/api/v1/lineage`, an export records no history. A later export with less data replaced it unasked, although the cluster might have lost writes in between.

**Cause.** [The new rule](an-old-night-of-steps-follows-a-rollback.md) took a 404 to mean that the source keeps no logs. That was true only of the tests' fake servers.

**Fix.** Any failure to get the lineage leaves it unknown, so other data needs `--overwrite`. The fake servers now answer that they have no logs.

**Test.** `TestAnExportIsNotReplacedThroughAProxyThatHidesTheLineage` in `internal/transfer/export`.
