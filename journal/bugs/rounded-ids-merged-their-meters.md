# Rounded ids merged their meters

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A stated label took `7,07058E+17`, which a spreadsheet had made of several ids, and floats of 18 digits from Parquet. The meters became one series.

**Cause.** Cells could refuse only a role that the user had not stated.

**Fix.** A label refuses a number that has lost digits, whoever gave it its role.

**Test.** `TestAnIDThatHasLostDigitsIsRefused` in `internal/importer`.
