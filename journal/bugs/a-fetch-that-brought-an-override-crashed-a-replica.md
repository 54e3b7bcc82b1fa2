# A fetch that brought an override crashed a replica

**Class:** crash. **State:** fixed.

**Found by** a model that ran each mutant hundreds of times. One run of a mutant panicked in code that the mutant had not changed.

**How it showed.** `slice bounds out of range` in `wal.Log.Entries`, while a replica encoded its reply to a fetch. Two unchanged Raft nodes then showed the same reply. It was not shown on real processes: an operator's override must fall within one round trip of the end of a refill or a mend.

**Cause.** A replica's refill ends just after it has answered a peer, so its store is ahead of its log and the peer does not know. The peer takes an override, plans its recovery from that reply, and fetches. The fetch is the replica's first news of the override. It chose what to offer from its old log, and then adopted its store, which begins the log anew. The reply named entries that were gone.
After a mend there is no crash. The reply then carried the empty entries that stand for what the mend has brought, which no peer may get, since they make another store.

**Fix.** A replica decides on its store before it answers a fetch. Its state is the same as before, and only the reply differs. It costs nothing.

**Test.** `TestAFetchThatBringsAnOverrideGetsNothingOfTheOldLog` in `internal/storage/replica/raft`.
