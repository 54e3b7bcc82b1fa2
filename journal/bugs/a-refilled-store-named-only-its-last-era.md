# A refilled store named only its last era

**Class:** loss. **State:** fixed.

**Found by** a model that tested [the terms in a store](a-store-without-its-log-does-not-show-its-branch.md) independently, on real processes.

**How it showed.** An override gave up A, and B was copied while A was away. After a second override, A was refilled. Then A lost its log, B went back to the copy, and C was emptied.
A's store, the only one with the last writes, moved to `overridden`. After an override, an export was `complete` and lacked 12 confirmed writes.

**Cause.** A store got only the term of the last commit's era. So A's did not show that it was from after the override of which B's copy told.

**Fix.** A store also gets the term of each earlier override among the leaps of that commit. Messages already carried those. The cost is an empty file for each. [One case is open](a-refilled-store-does-not-show-a-forgotten-override.md).

**Test.** `TestARefilledStoreShowsAnEarlierOverride`.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestAnOverrideKeepsAStoreThatIsAheadOfEveryLog`.
