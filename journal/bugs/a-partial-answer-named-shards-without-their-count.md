# A partial answer named shards without their count

**Class:** promise. **State:** fixed. No release had it.

**Found by** an independent tester (a model).

**How it showed.** A cluster had grown from two shards to four, and shards 0 and 2 were down with the map. A root that restarted then said that its answer lacked shard 0, where the others named 0 and 2.

**Cause.** That root had not learnt of the growth, and its shard 0 of two is the same series as 0 and 2 of four. A number means something only with its count, which exports state and PromQL's warnings did not.

**Fix.** The warning has the count. The header still has only the numbers.

**Test.** `TestEvalNeedsConsentToAnswerWithoutAShard` in `internal/dev/e2e/queries`.
