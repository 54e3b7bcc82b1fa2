# A query that was in its own way was told to retry, for 30 minutes

**Class:** hang. **State:** fixed.

**Found by** a model that tested the query tree independently.

**How it showed.** On an idle cluster with leaves of 64 MiB, an export added up 12 sums by device. Each attempt was refused by a leaf with "retry later", 45 times in 100 s, and the client would have gone on for half an hour.

**Cause.** Each selector is a stream of its own, with its own floor and table on the leaf. A join keeps them all open, so the first ones left nothing for the last. The refusal gave only that one stream's need, which is far below the limit.

**Fix.** A server now knows which streams belong to one query, by the first id of their lineage. If it refuses one while it serves nothing else, it gives the need of them all, and says to ask for fewer selectors at once.
The client then fails at once: in that case after 1 s. Streams that are ending, or that stand in for another server, make it an ordinary refusal. So did any other query, until [a later fix](a-query-that-never-fits-kept-others-waiting.md).

We did not divide one limit among the query's streams. The leaf would have to be told their number, in a field that an older release refuses. So such a query can still hold all of a leaf's Pinned memory while it runs, and not half.

**Test.** `TestAQueryThatIsInItsOwnWayIsNotToldToRetry` in `internal/dev/treesim`.
