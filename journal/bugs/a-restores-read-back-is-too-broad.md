# A restore's read-back is too broad

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With the archive's store unreachable, a restore saved all its samples and exited 1, where cbf88cf3 exits 0. It advised deleting the days that could not be read, though their files were sound. And beside 2 million generated series, restoring 9,600 samples took 9 to 12 s for 0.1.

**Cause.** [The read-back](a-restore-succeeded-over-a-damaged-file.md) fails alike for an outage and for a lost file, and its selector takes generated series too.

**Fix.** The read-back leaves generated series out. Its error says that the samples stay saved, and advises a deletion only for a file that is missing or damaged.

The exit status stays 1 if the archive is still unreachable after the retries. The restore then cannot tell whether its days can be read, and running it again is harmless. The changelog lists that.

**Test.** `TestARestoreReadsNoGeneratedSeriesBack` in `internal/dev/e2e/bucket`.
