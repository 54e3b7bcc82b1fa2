# Verify passed a folder from which pandas read every row twice

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** A copy in a subfolder, a `.bak` beside a part, or another export inside the folder gave pyarrow 20,000, 20,000 and 10,180 rows for 10,000. `verify` said `complete`.

**Cause.** It listed only `*.parquet` at the top. pyarrow and Spark read every file at any depth whose name does not begin with `.` or `_`.

**Fix.** Verify and import list a folder as those readers do, on a disk and in a bucket, and fail on a file that the manifest lacks. A local export refuses a path inside another's folder. In a bucket it does not look above its prefix, where its rights may end.

**Test.** `TestVerifyFindsWhatReadersWouldAddToAFolder` in `internal/format/files`. `TestNoExportGoesInsideAnother` in `internal/transfer/export`.
