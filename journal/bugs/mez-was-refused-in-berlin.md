# MEZ was refused in Berlin

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** A column `zeitzone` with `MEZ` stopped the import in spite of `--tz Europe/Berlin`. The last release took the file.

**Cause.** An unreleased fix began to read that column as the zone, and the database of zones has only `CET` and `CEST`.

**Fix.** `MEZ` and `MESZ` stand for those. The column is no longer a label, which cut each series at a change of the clocks.

**Test.** `TestGermanNamesOfZonesAreRead` in `internal/format/mapping`.
