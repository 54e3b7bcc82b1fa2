# The ranges of one export starved each other, without end

**Class:** hang. **State:** open. The export now ends, but takes far longer than it should.

**Found by** a model that tested PromQL independently.

**How it showed.** On idle servers of 64 MiB, an export of a nested join over 2,000 meters took 5 s. With `--parallel 8`, no range had ended after 400 s, and 154 requests had been refused.

**Cause.** The inner join is not sorted, so every range computes all of it, once for each of the root's passes. Two things then undid the work.

- Each pass opens new streams, and nothing holds the leaves' memory in between. The query had sent nothing, so it counted as new, and one refusal ended it, after up to two minutes.
- The root's tables share what is free. Eight queries each got too little, took all 16 passes, failed, and began again together.

**Fix.** A stream that is opened more than a second into a query waits for memory, as those of a running query do. That alone changed nothing: all ranges then failed in the second way, after 130 to 240 s.
So one query at a time may now let its tables grow into the room that the others must leave, and some range always gets through. The same export ended after 199 s on a very busy machine, with the right trailer.

What is left: that is 39 times as long as one range, where 8 would do. The other ranges go on taking passes that cannot succeed, and use the cores and the leaves' memory for it.
They could wait for their turn instead. We did not try that, since a slow reader could then hold up for hours a query that would have ended in a few passes.

**Test.** `TestOneOfManyQueriesGetsItsTables` and `TestARefusalDoesNotUndoALongQuerysWork` in `internal/dev/treesim`. `TestAQueryWithoutRoomForItsTablesDoesNotRunInVain` is expected to fail.
