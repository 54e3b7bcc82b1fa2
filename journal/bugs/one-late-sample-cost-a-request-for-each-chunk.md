# One late sample cost a request for each chunk

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A day of 10 series with a sample a second is archived, and each gets one late sample. An export then made 561 requests in place of 1, one after another.

**Cause.** The replica that only gives digests answers from the chunks' summaries. A late sample shifts the borders of all the day's later pieces, so each needs two chunks. But the scout, which plans the fetches, went on at the end of the chunk that it lacked. That is a chunk's border again, so it saw no need for more. A range that begins inside such a day had the same cost. The guess from reading, that the scout stops at a second layer, was wrong.

**Fix.** After a miss, the scout asks for the rest of that series' day. My first try let that run on into the next day, and so through the whole year; `TestAScanAsksForAllItsDaysAtOnce` caught it.

**Test.** `TestDigestsOfShiftedPiecesTakeOneRequest` in `internal/storage/store`.
