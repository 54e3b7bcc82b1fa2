# The ranges of one export starved each other, without end

**Class:** hang. **State:** fixed.

**Found by** a model that tested PromQL independently.

**How it showed.** On idle servers of 64 MiB, an export of a nested join over 2,000 meters took 5 s. With `--parallel 8`, no range had ended after 400 s, and 154 requests had been refused.

**Cause.** The inner join is not sorted, so every range computes all of it, once for each of the root's passes. Two things then undid the work.

- Each pass opens new streams, and nothing holds the leaves' memory in between. The query had sent nothing, so it counted as new, and one refusal ended it, after up to two minutes.
- The root's tables share what is free. Eight queries each got too little, took all 16 passes, failed, and began again together.

**Fix.** A stream that is opened more than a second into a query waits for memory, as those of a running query do. That alone changed nothing: all ranges then failed in the second way, after 130 to 240 s.
So one query at a time may now let its tables grow into the room that the others must leave, and some range always gets through. The same export ended after 199 s on a very busy machine, with the right trailer.

That was 39 times as long as one range, since the other ranges went on taking passes that could not succeed. So a table that others crowd now estimates how many groups lie beyond it (`internal/promql/census.go`), and gives up as soon as its passes cannot cover them.
The query then closes its streams, waits for its turn in order of arrival, and begins again (`internal/query/turn.go`). The whole case, with its writes and both exports, now takes 13 to 29 s on a busy machine.

Waiting at once, without a first pass, would let a slow reader hold up a query that would have ended in a few passes. The wait is a minute at most, and then the query gets 429. One that has begun to answer is refused without a wait, and resumes.

**Test.** `TestOneOfManyQueriesGetsItsTables`, `TestARefusalDoesNotUndoALongQuerysWork`, `TestAQueryWithoutRoomForItsTablesDoesNotRunInVain` and `TestAQueryWaitsForItsTurnAtTheTables` in `internal/dev/treesim`.
