# Import exited with 0 for one part of two, and when every sample had expired

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried the defaults on a real cluster.

**How it showed.** A script that restored half of a split job, or nothing at all, saw success. Only a note or the last line said otherwise.

**Cause.** Each machine may import its own part, and skipping expired samples is normal, so neither was an error.

**Fix.** Both still save what they can, and exit with 3. So does one Parquet file of an export, unless `--unchecked` is given.

**Test.** `TestASplitJobThatLacksAPartIsPartial`, `TestOneFileOfAnExportIsPartial` and `TestAnImportOfNothingButExpiredSamplesIsPartial` in `internal/transfer/upload`.
