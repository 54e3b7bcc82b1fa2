# `_SUCCESS` kept an export from being replaced

**Class:** promise. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** A scheduler's `_SUCCESS` was added to an export's folder or prefix. Exporting that day again was refused, in a bucket even with `--overwrite`.

**Cause.** The export took the marker for a stranger's file, although `verify` and `import` passed over it.

**Fix.** The export is replaced, and the marker stays, as `.keep` does.

**Test.** `TestASchedulersMarkerStays` in `internal/transfer/export`, and `TestMarkersStayBesideANewExport` in `internal/dev/exportsim`.
