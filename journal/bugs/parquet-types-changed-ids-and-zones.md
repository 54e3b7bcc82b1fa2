# Parquet's types changed ids and zones

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** The meter 707057500012345678 in a decimal(38,10) was saved as 707057500012345700. Local times that pyarrow wrote as INT96 ignored `--tz`.

**Cause.** A decimal became a float before its role was known. Every INT96 was an instant.

**Fix.** Long decimals keep their digits for use as text, in Arrow too. INT96 is local if the file's Arrow schema gives it no zone. Spark writes no such schema, and its times stay instants.

**Test.** `TestADecimalKeepsItsDigits` and `TestInt96IsLocalIfTheArrowSchemaSaysSo` in `internal/format/parquet`.

**Cost.** Such ids now name other series than before.
