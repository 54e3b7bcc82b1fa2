# A gateway's limit on the rate failed reads of archived days

**Class:** sound work refused. **State:** fixed.

**Found by** an independent tester (a model), with a real nginx that allowed 40 reads a second.

**How it showed.** An export of 360 archived days failed, although the gateway served all the time.

**Cause.** Only 429 and the codes in AWS's library counted as throttling. nginx's `limit_req` answers 503 with a page of HTML. Such reads were all repeated at once, and the first that had failed for 4 s ended the query.

**Fix.** Any 503 counts, which also covers MinIO's `SlowDownRead`. So does Amazon's `KMS.ThrottlingException`, which comes with 400. Reads of whole objects, such as a day's list, now take turns as reads of ranges do.

An outage gives 503 too, and must still end a query soon. It does, since a throttled read outlasts its patience only while the store serves others. 500, 502 and 504 stay outages: nothing documents them as limits on a rate.

**Cost.** If a store answers 503 for one object and serves all others, its read fails after fifteen times the usual patience, which is a minute on a storage node.

**Test.** `TestReadsSlowDownToTheRateOfAStore` and `TestAnOutageThatLooksLikeThrottlingEndsAllReadsInTime` in `internal/base/s3`.
