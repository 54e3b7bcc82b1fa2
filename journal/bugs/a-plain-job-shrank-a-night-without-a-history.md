# A job without `--if-changed` replaced an old night by half of it

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Release cbf88cf3 made a night with steps. After a return to older disks, the same job replaced it by one with half the series, and exited with 0.

**Cause.** Such a manifest has no history. Only jobs with `--if-changed` then compared sizes.

**Fix.** A plain repeat of the same query compares them too, and also the cluster's id and the time of its last override. Another query may still replace such a file, since its size says nothing.

**Test.** `TestAnExportWithoutAHistoryIsNotRepeatedSmaller` in `internal/transfer/export`.

**Cost.** After a real deletion, such a night needs `--overwrite` once.
