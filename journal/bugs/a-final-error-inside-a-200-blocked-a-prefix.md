# A final error inside a 200 blocked its prefix

**Class:** hang. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** A proxy answered a completion with `InvalidPart` inside a 200, as S3 may. The manifest was gone, the commit stayed recorded, and each later run failed on it too.

**Cause.** AWS's library turns every error inside a 200 into a 500, and Sluice took any 5xx for one that may pass.

**Fix.** [The code counts before the status](../what-a-stores-answer-proves.md). Four codes mean that an upload is lost, and its commit is then undone.

**Test.** `TestOnlyFourCodesMeanThatAnUploadIsLost` in `internal/base/s3`.
