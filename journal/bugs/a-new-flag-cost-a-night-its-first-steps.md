# A new flag cost an old night its first steps

**Class:** loss. **State:** fixed.

**Found by** a model that ran the nightly job on real clusters, before its release.

**How it showed.** A job with `--if-changed` that gains `--table`, or another flag that shapes its files, exports all its nights again. A night whose steps look back at time that had expired since was replaced by one without those points.

**Cause.** Such a night was left alone only if it was the same export.

**Fix.** The job refuses to replace it without `--overwrite`, and so does a table.

**Test.** `TestExpiredNightsAreLeftAlone` in `internal/dev/e2e/retention`.
