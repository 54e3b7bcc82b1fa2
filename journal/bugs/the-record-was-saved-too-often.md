# An export saved its record up to eight times a second

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** R2 allows a key one write a second. Behind a proxy with that limit, a tiny export took 10.7 s instead of 1.1. On MinIO with Object Lock, two exports of 37 MB left 12 records, of 10 MB together.

**Cause.** We took it that the record can be written at will, and that its old versions vanish.

**Fix.** Work is [saved once a second](../a-manifest-is-never-deleted.md#what-it-costs), and the manual advises a rule that expires old versions. A single file cannot just wait, since its successor must know which part numbers it may still send. So its stride doubles until the second comes first.

**Test.** `TestWorkIsSavedAtMostOnceASecond` in `internal/dev/exportsim`, and `TestAFastUploadMarksOnceASecondAndStaysInReach` in `internal/transfer/export`.
