# An adopted store entered its eras again, so an old copy passed for a later one

**Class:** loss. **State:** fixed.

**Found by** a model that tested [the terms in a store](a-store-without-its-log-does-not-show-its-branch.md) independently, on real processes.

**How it showed.** Two overrides gave up B, which rejoined, and C was copied in era 2. Then A lost its log, B and C were emptied, and the root restarted. An override adopted A's store, in era 1.
Later A was emptied and C went back to the copy. B set its sound disk aside, and all three got ready without an override. An export was `complete`, and lacked 9 confirmed writes.

**Cause.** An override took its era from the terms of logs and of roots. Those were all gone, and only the store knew of era 2.

**Fix.** Before a replica adopts its store, it moves the override to an era after the store's, and waits until its peers have heard of that. For them it is as if the operator's call had reached this replica last.
Choosing the era when that call arrives would not do: a peer's override can make the replica adopt its store before then. The cost is one more exchange of messages in such an override.

**Test.** `TestAnAdoptedStoreGoesOnInALaterEra` and `TestACopyFromBeforeAnAdoptionSetsNoSoundDiskAside`. `TestAStoreThatEntersItsErasAgainStays` now removes the store's files of its eras, to reach its case.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestAnOverrideKeepsAStoreThatIsAheadOfEveryLog` and `TestACopyFromBeforeAStoreWentOnAloneCostsNoWrite`.
