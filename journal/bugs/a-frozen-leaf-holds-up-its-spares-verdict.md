# A frozen leaf holds up its spare's verdict

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Beside a leaf that had just frozen, a query with `shard_wait=1s` took 14 s for its partial answer, and a wrong query 15 s for its 422. A query that succeeds goes round that leaf at once.

**Cause.** `hedge.Machine.Failed` believes an error that any other node would give only if it comes from the primary. It drops the spare's, and waits until the frozen primary's link times out.

**Fix.** None yet.

**Test.** `TestAFrozenLeafHoldsUpNoVerdictOfItsSpare` in `internal/dev/treesim`, expected to fail.
