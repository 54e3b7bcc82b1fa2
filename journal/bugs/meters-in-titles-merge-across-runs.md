# Meters that only titles name merge across runs

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Two files of `time,kw`, under the titles `Meter,12` and `Meter,13`, become one series if their times differ.

**Cause.** A title is passed over, and the cluster keeps none.

**Fix.** Reading titles for the names of things mended only a part of it. Now no title is interpreted. One is left out only if no other file of the run gives the same series under another title, and the cluster lacks those series or has all their samples. Otherwise a flag or a pattern must settle it; see [Import by a stated mapping](../import-by-a-stated-mapping.md).

**Test.** `TestATitleNeverMergesSeries` in `internal/dev/e2e/planners`.

**Cost.** A regular job with titles needs `--drop-label title`, or a pattern in its mapping.
