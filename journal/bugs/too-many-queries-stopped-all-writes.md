# Too many queries stopped all writes, and then all queries

**Class:** promise. **State:** fixed.

**Found by** a model that put a fleet's weekly faults on a cluster.

**How it showed.** At twice the queries that the cluster could answer, a root of 2 GiB gave every write 503 after about 10 s. With costlier queries, none of those was answered either.

**Cause.** Queries and their tries as small ones filled the ledger, and a write had to leave 8% of it free. Nothing but memory limited how many ran at once.

**Fix.** [Pools](../pools-in-place-of-classes.md), and [a limit of forty](../forty-queries-at-once.md).

**Test.** `TestEveryRequestEndsAndTheLedgerIsNeverExceeded` in `internal/base/flow`, and `TestTwiceTheQueriesThatItCanAnswerLeaveAClusterItsCapacity` in `internal/dev/treesim`.
