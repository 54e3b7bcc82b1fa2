# Beside any other query, one that never fits was retried, and kept others waiting

**Class:** hang. **State:** fixed. [The first fix](a-query-in-its-own-way-is-told-to-retry.md) held only on an idle leaf, and precedence at full leaves had made the rest worse.

**Found by** a model that tested the clients and PromQL independently.

**How it showed.** On a leaf of 64 MiB, an export added up 16 sums. Alone it failed in 1 s. Beside one reader at 1 MB/s it was told to retry, for up to 30 minutes, and had the oldest place each time. Over half of a dashboard's queries got 429.

**Cause.** The leaf did not know what a query holds. It took all its Pinned memory for the query's if it served no other, and otherwise said nothing.

**Fix.** A leaf or mid adds up the floors and tables of the query's own streams, and gives that sum in its refusal. Above seven eighths of the Pinned memory, it never fits. The export now fails at once, and all 76 of the dashboard's queries are answered.

No exact rule exists: a refused query has taken only what others left, and what its remaining streams need depends on their data. So a query with several selectors that is refused between a half and seven eighths is told to retry, but has no precedence.

**Cost.** A query that needs over 70% of a ledger, where the manual allows 40%, may complete on an idle server and fail for good on a busy one.

We also considered calling every refusal above 40% final. But two large sums hold 62% when there is room, and should only be delayed.

**Test.** `TestAQueryThatIsInItsOwnWayIsNotToldToRetry` and `TestNobodyWaitsForAQueryThatOutgrowsItsHalfOfALeaf` in `internal/dev/treesim`.
