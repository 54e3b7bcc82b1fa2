# A store that took long to complete an upload failed the export

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** S3's documents say that completing may take minutes. Behind a proxy that stayed silent meanwhile, the run failed and left no manifest. The next one published.

**Cause.** Every request counted as dead after half of `--retry-for` in silence.

**Fix.** [Completing gets ten minutes](../what-a-stores-answer-proves.md#where-stores-differ).

**Test.** `TestASlowStoreGetsMoreTime` in `internal/base/s3`.
