# The manual's `export_to` did not fit Amazon's addresses

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** It was found by reading. With the manual's form of the entry, servers would refuse to write to Amazon S3. The refusal did print the right address.

**Cause.** The example had the bucket in the path. Without an endpoint, AWS's library puts it into the host's name.

**Fix.** Only [the manual](../../docs/buckets.md#setting-up) changed: it gives both forms. With an endpoint, the bucket is still always in the path.

**Test.** None fails on the old code. `TestTheManualsAddressesCoverAnExport` in `internal/base/s3` checks that both forms fit what the client signs.
