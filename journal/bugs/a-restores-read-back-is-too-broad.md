# A restore's read-back is too broad

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** With the archive's store unreachable, a restore saved all its samples and exited 1, where cbf88cf3 exits 0. It advised deleting the days that could not be read, though their files were sound. And beside 2 million generated series, restoring 9,600 samples took 9 to 12 s for 0.1.

**Cause.** [The read-back](a-restore-succeeded-over-a-damaged-file.md) fails alike for an outage and for a lost file, and its selector takes generated series too.

**Fix.** So far, the advice names a missing or damaged file as its condition. Nothing else was tried.

**Test.** None yet.
