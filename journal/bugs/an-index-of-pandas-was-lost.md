# An index that pandas had only described was lost

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model). 94bc2de8 has it too.

**How it showed.** A frame indexed by the meters 101, 102 and 103 became one series, from Parquet and from Arrow. With 101, 102 and 107 it was right.

**Cause.** pandas 3 writes an index of evenly spaced numbers only into the file's metadata.

**Fix.** Import refuses a file with such an index if that has a name, unless `--drop-label` names it.

**Test.** `TestAnIndexThatPandasOnlyDescribesIsNotLost` in `internal/importer`.
