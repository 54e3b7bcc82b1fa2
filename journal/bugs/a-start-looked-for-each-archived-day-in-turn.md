# A start looked for each archived day in turn

**Class:** slow. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With 200 archived days, 0.1 s for a request and a raised `--keep-local`, no replica was ready for over 40 s.

**Cause.** The new audit read the list and the files of each day that was due to return, one day after the other.

**Fix.** It looks for 32 days at once. It could have trusted the latest backup, but then a replica would be ready with a file that the bucket has lost, while its peers still have the samples.

**Cost.** Up to 32 lists in memory.

**Test.** `TestAStartLooksForManyDaysAtOnce` in `internal/storage/replica`.
