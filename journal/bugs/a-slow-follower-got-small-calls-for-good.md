# After one failed call, a follower with slow syncs got small calls for good

**Class:** promise. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** One follower was dead, and the other's syncs took 0.6 s. 32 senders saved 192 requests in 15 s. After one pause of that follower they saved 45 to 61, without end, and waited up to 9.8 s.

**Cause.** [An earlier fix](needless-traffic-held-up-a-lift.md) shrinks calls to 1/64 after a failure, and only a call of under 0.5 s doubled them. A call that waits for a slow sync is never that quick, however small.

**Fix.** Three calls in a row that are neither quick nor slow double the size too. The same case is back at 186 to 206 requests. On a narrow link, one call in five may now take up to twice as long.

**Test.** `TestAReplicaWithSlowSyncsGetsWholeBatchesAgain` in `internal/storage/replica`.
