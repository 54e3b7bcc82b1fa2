# Corrections made a label of a status

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** A day of 96 readings had 24 of them again with the status `corrected`. Both went in, as two series, so a sum counted those hours twice. In a file of 12 rows one correction was enough. A changing `estimation_code` cut series up as well.

**Cause.** A label passed if it told apart a twentieth of the rows, which a status does wherever it marks corrections. Any repeating column whose name ended in `code` was not checked at all.

**Fix.** Text under a name like `status` or `quality` must tell apart a quarter of the rows, and more words mark a name as a status. The price is a question for counts by status in which one status is rare. A table in which a third or more of the readings are corrected still looks like two series.

**Test.** `TestCorrectionsMakeNoLabelOfAStatus` and `TestThingsThatReportOnChangeNeedNoFlag` in `internal/transfer/upload`.
