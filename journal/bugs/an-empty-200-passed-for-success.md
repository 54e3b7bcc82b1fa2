# An empty answer passed for success, and an export exited with 0 without a file

**Class:** loss. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** An export replaced an earlier one. One `CompleteMultipartUpload` was not carried out, and got 200 with an empty body, as when a gateway ends S3's answer early. The job exited with 0, its manifest named a file that did not exist, and the earlier files were deleted.
An empty 200 for the last listing left the old files beside the new: 864,000 rows for 432,000.

**Cause.** The client took a status for the result, and AWS's library returns an empty result without an error. Nothing checked the new objects before the old ones went.

**Fix.** [Each request needs its result](../what-a-stores-answer-proves.md), or is tried again. [Each file is confirmed](../a-manifest-is-never-deleted.md) by its size and its upload's token before anything old is touched. The library's own retryer takes an empty 200 for success too.

**Test.** `TestNoPassingAnswerIsBelieved` in `internal/base/s3`, and `TestAnOddAnswerToAnyOperationCostsOnlyTime` and `TestAnEarlierFileOfTheSameSizeIsNotTakenForTheNew` in `internal/dev/exportsim`.
