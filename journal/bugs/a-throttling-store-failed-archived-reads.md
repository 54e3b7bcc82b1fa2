# A store that throttled failed reads of archived days

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A store that served 40 requests a second failed an export that needed about 600.

**Cause.** Each read was repeated by itself and gave up after 4 s, although others succeeded. The first that gave up counted as an outage.

**Fix.** Throttled reads of a bucket wait in line, and eight are repeated at a time. One gives up only if the store has served no read for its patience, or after fifteen times that in its turn. That export now takes 14 s and 1,884 requests, of which 574 are served. A worker's reads by signed URLs are not paced, since each task makes one at a time.

**Test.** `TestReadsSlowDownToTheRateOfAStore` in `internal/base/s3`.

**Cost.** None unless the store throttles.
