# A large file failed at its very end on a store that wants equal parts

**Class:** loss. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** Cloudflare's R2 demands that all parts but the last are equal. A CSV file of 157 MB had three short ones among 20. Behind a proxy that played that rule it failed to complete, and [the earlier export lost its manifest](one-refusal-lost-both-exports.md).

**Cause.** A checkpoint sent any part of 5 MiB or more, and sizes doubled as a file grew.

**Fix.** A checkpoint [sends no short part](../what-a-stores-answer-proves.md#where-stores-differ), and the rest lies in the record. Parts grow only after 48 GB, and never on R2, where a file may so have 80 GB. R2 itself was not run.

**Test.** `TestALargeFileHasEqualParts` in `internal/dev/exportsim`, and `TestAnUploadThatIsMarkedAndResumedHasEqualParts` in `internal/base/s3`.
