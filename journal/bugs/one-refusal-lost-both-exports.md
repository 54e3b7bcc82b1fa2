# One passing refusal of the store lost the new export and the earlier one

**Class:** loss. **State:** fixed.

**Found by** a model that tested exports to buckets, and by one that compared the code with the stores' own documents.

**How it showed.** While an export replaced an earlier one, a single completion got 409 `OperationAborted` or 400 `ExpiredToken`, or had a flipped bit. The prefix was left with no manifest, up to 810,720 rows for 432,000, and nothing to resume. The error did not say that the earlier export was gone.

**Cause.** The commit began by deleting the old manifest. Nearly any 4xx then counted as final, so the commit was dropped and its uploads were aborted. A part's ETag was taken unchecked.

**Fix.** [The old manifest stays](../a-manifest-is-never-deleted.md) until the new one replaces it. [Only four codes](../what-a-stores-answer-proves.md) mean that an upload is lost, and then the commit is undone. Any other failure leaves it recorded for the next run.
A longer list of codes that pass would not do, since a damaged request can draw any code. Replacing an export takes five more requests in a row.

**Test.** `TestACommitThatIsRefusedStaysForTheNextRun` and `TestAFileThatCannotBeMadeLeavesTheEarlierExport` in `internal/dev/exportsim`, and `TestAFlippedBitInAPartsETagIsNoticed` in `internal/base/s3`.
