# A wide table took quadratic time

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A dry run of four rows and 1,200 columns took over 10 s of CPU, and one of 4,000 columns did not end in 40 s.

**Cause.** To guess one column's role, import searched the names of all the others.

**Fix.** A role now follows from the column's own name, and from a few facts about the header that are gathered once. 1,200 columns take 0.05 s, and 20,000 take 0.8 s.

**Test.** `BenchmarkWideTable` in `internal/importer/mapping`.
