# A correction needed the samples that it replaced

**Class:** hang. **State:** fixed before any release.

**Found by** that test.

**How it showed.** `import --replace` failed for a day whose file the archive had lost.

**Cause.** Import had just begun to compare each table with the cluster, and read the saved samples even where it would replace them.

**Fix.** A replacement first lists the series, which reads no chunk of a whole day. It reads samples only if some series may be the same meter under other labels, or if the listing fails.

**Test.** `TestAChangedDayThatTheArchiveHasLostKeepsNoOtherOutOfTheBackups` in `internal/dev/e2e/bucket`.
