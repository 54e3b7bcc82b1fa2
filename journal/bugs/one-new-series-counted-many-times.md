# A limit on new series dropped sound samples

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A token could begin 5,000 series an hour. Its sender sent 16 hours of 2,000 new meters on 16 connections at once, and then 1,000 more meters. Between 2 and 17 of the 17 requests got 400, and a sender drops such samples.

**Cause.** A server learns that a series is new when the leader asks for its key, and it charged the quota each time. But calls to a shard run side by side, and the leader asks each of them until one has saved the series.
The same mistake showed in an outage: a call that got no answer was charged, and so was each retry of its sender.

**Fix.** Each shard has a book of charges on the server (`internal/write/charges.go`), and calls share the charge for a series.
Sharing only among running calls is not enough: the leader's question can arrive after another call has saved the series and ended. So a charge stays until all attempts that were under way then have ended.
The charges of a call without an answer stay for the hour, for its sender's retry.

| Rejected | Why |
|---|---|
| Remember every series of the hour | Memory would grow with the limit, and tokens without a limit are counted too. |
| Let the leader say how many series it has begun | The limit must refuse before the call is saved, and older leaders would not say. |
| Give back the charge of a call without an answer | It may have been saved, so a fault would lift the limit. |

**Cost.** Two short locks for each attempt, and a map entry for each new series while its call runs. A shard's book holds at most 52 ended calls.

**Still counted again:** a series that the cluster has dropped in between, because all its samples were deleted or too old. It does begin again.
The token's other limit, `--max-exports`, holds places and gives them back, so it has no such count.

**Test.** `TestCallsSideBySideCountEachNewSeriesOnce` and `TestRetriesOfAnUnansweredWriteCountEachNewSeriesOnce` in `internal/write`.
