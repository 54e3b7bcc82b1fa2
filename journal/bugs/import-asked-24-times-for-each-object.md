# Import made 24 requests for each object, and ignored --retry-for in buckets

**Class:** promise. **State:** fixed.

**Found by** a model that counted the requests to a store.

**How it showed.** 60 small files took 1,443 requests, 1,080 of them for manifests that did not exist. With `--retry-for 2s`, a failing store was tried for 30 s.

**Cause.** A manifest may have three names, each was tried twice, and a missing key costs two `HEAD`s and a listing. The bucket was opened with its default patience.

**Fix.** The folder's listing answers for missing names, so the same files take 363 requests. A file that is named by itself has no listing, and costs what it did. The flag is passed on.

**Test.** `TestAFolderInABucketTakesFewRequests` and `TestRetryForBoundsTheTriesOfABucket` in `internal/transfer/upload`.
