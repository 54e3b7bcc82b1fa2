# An overtaken and killed job left files in a table

**Class:** promise. **State:** fixed.

**Found by** a model that listed what the journal admits.

**How it showed.** Files that no snapshot lists stayed in a night's folder until that night's next commit, which may never come.

**Cause.** Only an attempt's mark led a later run to its files. The job that overtook it removed the mark while it was still copying.

**Fix.** After its first attempt, a run lists the folder of every night, and tidies those with more files than the night has. The proof is as before: a file goes only if no snapshot lists it, and its night has had a commit since its attempt began.

**Test.** `TestTheNextNightRemovesTheFilesOfAnOvertakenAndKilledJob` and `TestTheNextNightLeavesTheFilesOfAJobThatCanStillCommit` in `internal/transfer/lake`.

**Cost.** One listing for each night of the table, in each run that changes it.
