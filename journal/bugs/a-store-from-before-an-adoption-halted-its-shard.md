# A store from before an adoption halted its shard

**Class:** hang. **State:** fixed.

**Found by** a model that tested [the terms in a store](a-store-without-its-log-does-not-show-its-branch.md) independently, on real processes. That fix brought it.

**How it showed.** C was copied after an override. Then A lost its log, B and C were emptied, and an override adopted A's store, in the same era. Later the shard started with C's old store, without its log. All three halted, though no write had been given up.

**Cause.** The era had begun twice, by two terms. The stores that were refilled named only the second, so the two passed for branches.

**Fix.** [An adopted store goes on in a later era](an-adopted-store-entered-its-eras-again.md).

**Test.** `TestAStoreFromBeforeAnAdoptionHaltsNoShard`.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestACopyFromBeforeAStoreWentOnAloneCostsNoWrite`.
