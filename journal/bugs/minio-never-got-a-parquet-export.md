# A Parquet export to MinIO never published

**Class:** promise. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** On MinIO 2025-01-20 the whole job ran, failed with "the upload of … is gone", and aborted its uploads. Every retry did the same. A single file worked.

**Cause.** An upload that a listing by prefix lacked was taken for lost. MinIO lists uploads only for an exact key, and SeaweedFS was the only store in the tests.

**Fix.** An upload is [lost only if the store says so of that upload](../what-a-stores-answer-proves.md). CI now runs the tests of buckets on MinIO too. The real store showed one thing more: it lists an object whose completion was cut short as a folder.

**Test.** `TestEveryKindOfStoreTakesAnExport` and `TestWorkIsResumedOnAStoreThatListsNoUploads` in `internal/dev/exportsim`, and `TestEachStore` in `internal/base/s3`.
