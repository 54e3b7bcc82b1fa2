# A line without a time is saved twice if it is retried

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** 100 lines without a time got 503 after one of two shards had saved its part. The retry got 204, and half of the readings counted twice.

**Cause.** Each request gives such lines the server's clock, so a retry is no repeat. Nothing in the request tells a retry from a new reading of the same value.

**Fix.** None yet. [The options](../labels-that-tell-senders-apart.md) either refuse what the manual allows today, or work on one server only.

**Test.** `TestARetriedLineWithoutATimeIsSavedOnce` in `internal/httpapi/ingest` is expected to fail.
