# The rights that the manual named were not enough for an export

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** On MinIO, with rights only below `lake/night/`, `--out s3://lake/night` got 403. The manual also left out the two rights that KMS needs.

**Cause.** The first request was a `HEAD` of the key `night`, which a policy for `night/*` does not cover.

**Fix.** A folder opens without that right. [The manual](../../docs/buckets.md#setting-up) prints a whole policy, and a test runs with it.

**Test.** `TestTheManualsPolicyIsEnough` in `internal/dev/e2e/bucket`, and `TestRightsBelowThePrefixAreEnough` in `internal/dev/exportsim`.
