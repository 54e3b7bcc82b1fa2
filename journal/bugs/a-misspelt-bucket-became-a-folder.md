# `--out s3:lake/night` made a local folder

**Class:** promise. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** That is how rclone spells a bucket. The export exited with 0, and its files lay in a folder `s3:lake`.

**Cause.** Without a slash after the colon, the path counted as a local one.

**Fix.** Whatever begins with `s3:`, in either case, is meant as a bucket, and is refused unless it has the right form. A local path of that name starts with `./`.

**Test.** `TestExportUsage` in `internal/cli`.
