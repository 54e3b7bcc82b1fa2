# `--in-cluster` asked for a bucket when it had been given one

**Class:** promise. **State:** fixed.

**Found by** a model that followed the manual as an operator and a planner.

**How it showed.** `--in-cluster --out s3://lake/x.native` said that "it needs --out s3://BUCKET/PREFIX".

**Cause.** One message served both a place that is no bucket and a format that is no Parquet.

**Fix.** The second has its own, which names the format, and says that the client can write it.

**Test.** `TestInClusterNamesTheFormatThatItCannotWrite` in `internal/transfer/export`.
