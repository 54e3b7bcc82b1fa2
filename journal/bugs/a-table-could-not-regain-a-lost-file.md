# A table could not regain a lost file

**Class:** promise. **State:** fixed.

**Found by** a model that ran the nightly job on real clusters, before its release.

**How it showed.** Once a data file had been removed from a table on a disk, every scan of its night failed. A new export of that night, even with `--overwrite`, exited with 0 and changed nothing.

**Cause.** A commit took over each file whose name, size and CRC in the export were as before, and never looked whether the table still had it.

**Fix.** It looks, and copies what is missing. A quiet night is still not looked at, since that would take a request for each file.

**Test.** `TestANewExportMendsAFileThatTheTableHasLost` in `internal/transfer/lake`.
