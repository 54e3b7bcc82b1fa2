# A table took a night from after a loss

**Class:** loss. **State:** fixed.

**Found by** a model that ran the nightly job on real clusters, before its release.

**How it showed.** A night of 2,400 rows was replaced in its table by one of 1,920, unasked, in two ways. A job with steps but without `--if-changed` did it after an override or a new `init`. Any job did it after a return to older disks, once `--out` had been cleaned up.

**Cause.** The table had its own, weaker copy of the export's rule, which did not compare the shards' logs. And an export with steps recorded the cluster's lineage only with `--if-changed`.

**Fix.** Both use `Manifest.CheckContinuity`, and a job with `--table` always records the lineage. A table now follows every new manifest, so that it has the latest lineage also where the files are the same.

**Test.** `TestATableKeepsItsNightFromADoubtfulExport` in `internal/transfer/lake`, and `TestATableOfStepsKeepsItsNightAfterALoss` in `internal/dev/e2e/replicas`.
