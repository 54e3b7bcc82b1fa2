# An old store kept samples that an override had given up

**Class:** wrong answer. **State:** fixed.

**Found by** the shard's simulation, in one test run, and in none of 100,080 schedules before.

**How it showed.** A replica with a slow disk crashed while it learned of an override, and then got an older store from a backup. It kept samples that its shard had given up, and the comparison of replicas reported it.

**Cause.** The check of a store trusted only the era that the log's state names, which is written after the entries. The crash fell between the two.

**Fix.** [The check](../discarding-nothing-on-a-guess.md) also takes the era of the entry that the store claims to have applied, and the store's mark of its era is written before any such entry is applied. If that mark cannot be written until a restart, a good store is set aside and refilled.

**Test.** `TestAStoreFromBeforeAnOverrideIsSetAsideBesideALogThatNamesNoEra` in `internal/storage/replica`.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestADiskThatWasGivenUpIsSetAside`.
