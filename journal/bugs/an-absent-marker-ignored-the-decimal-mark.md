# A marker for absent readings ignored the decimal mark

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With a decimal comma, `--absent 9.999` dropped the reading `9,999`, and saved the marker where it was written `9999`.

**Cause.** Markers were always read with a decimal point.

**Fix.** A marker is read with the table's mark, and with its own only if it does not fit that. That alone saved `-999,999` as a reading under `--absent -999.999`, which a second tester found. So where a marker fits in both ways and a cell has its other meaning, import asks.

**Test.** `TestAMarkerIsReadWithTheTablesDecimalMark` in `internal/importer`.
