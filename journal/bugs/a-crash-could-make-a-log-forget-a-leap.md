# A crash could make a log forget a leap

**Class:** promise. **State:** fixed.

**Found by** the random walks with notaries, once in about 340,000. They are the first walks that crash between the sync of entries and that of the state.

**How it showed.** A replica set its store aside in `overridden`, although nothing had been lost.

**Cause.** At a start, two rosters in the log show that the first is committed. The replica raised its commit to that roster, but did not note the leaps of the term among the entries on the way. Its store then named an earlier branch than its entries were of. When the log was lost later, the store looked like one from the other side of a fork.

**Fix.** The start notes those leaps.

**Test.** `TestAStartNotesTheLeapsThatARosterShowsToBeCommitted` in `internal/storage/replica/raft`.
