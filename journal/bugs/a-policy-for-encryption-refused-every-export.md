# A policy that demands encryption headers refused every export

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** On MinIO, such a policy gave 403 at the first write of the record, and no setting helped.

**Cause.** Sluice never sent those headers.

**Fix.** `SLUICE_S3_SSE` and `SLUICE_S3_SSE_KMS_KEY_ID` set them for each new object. MinIO [applies such a policy to parts too](../what-a-stores-answer-proves.md#where-stores-differ), which carry no such header, so there the bucket's default encryption is the way. Keys that the client supplies are not supported.

**Test.** `TestEachNewObjectAsksForTheEncryptionThatIsSet` in `internal/base/s3`.
