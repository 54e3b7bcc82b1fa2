# Slow readers of sums fill a leaf

**Class:** sound work refused. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** On leaves of 128 MiB, 12 clients read a large `sum by (device)` at 20 kB/s each. 10 of 22 requests got 429, exports among them. Release cb4f9845 refuses none. Several other sizes refused nothing, and leaves of 2 GiB have not been tried.

**Cause.** Since the fix for [forty sums](forty-sums-at-once-got-no-answer.md), `mayGrow` in `internal/query` lets the stream that has the turn take all free memory. Behind a slow reader it loses the turn after 2 s, but keeps the memory, and the next stream takes the rest.

**Fix.** None yet. We had the turn's holder leave a part of the room that all other streams must leave. Each row is one run on a shared machine. The last column is from `TestACrowdOfSumsDoesNotMultiplyTheWork`, which allows 1.5 with one root and 8 with two.

| Part of the room that is left | Refused, of 22 | Reads in a crowd, as a multiple of those alone |
|---|---|---|
| A half | 0 | 6.6 and 18 |
| A quarter | 2 | 1.1 and 7.4 |
| An eighth | 7 | 1.1 and 5.1 |

With a half, the forty viewers also got only 36 answers in a minute, where one after the other would have got 119. None of these lines ends both bugs, so we kept none. A stream that loses its turn probably has to give memory back.

**Test.** `TestIdleStreamsLeaveALeafRoomForOtherQueries` in `internal/query` is expected to fail.
