# After an override, a late call passed once the new log reached its index

**Class:** loss. **State:** fixed.

**Found by** the model that fixed [the first half](a-late-deletion-passed-after-an-override.md), from its own reasoning.

**How it showed.** In the simulation only. A call names the edit at index 40, and is held up. An override goes on from an earlier index, and replacements follow until the last is at 40 again.
The held deletion is then saved, and erases them. A held write passes at any index from there on, and undoes a deletion below 40.

**Cause.** An index named an edit, and an override gives indexes out again.

**Fix.** The number that a replica tells query servers has the index in its low 44 bits, then 12 bits of a hash of the term that began the era, and then the era. A leader refuses every edit from another era. That also stops the late copy of a deletion whose first copy the override gave up.
It takes a write from the era before only if the last deletion lies before both the named edit and the override. Refusing those too was tried: the first write through a server with a stale route then got 503.
No message and no stored state changes. Servers only repeat the number, so those of the last release need not know. Before any override it is the index, as before.

The hash, [where a replica knows the leap](replicas-gave-one-edit-different-names.md), is for two overrides that begin the same era, because the second goes on from a disk that never heard of the first, and no root tells it. It fails to tell those apart once in 4,096 times, and the indexes must then meet as well.
A hash of the latest leap of the term would have been simpler, but the term also leaps when two replicas restart together, and unanswered replacements would then get 503.

**Cost.** A replacement that is unanswered across an override gets 503. While a shard has a replica of the last release, the number stays a bare index, since that one would take the larger number for an edit in the future.

**Test.** `TestACallFromBeforeAnOverrideIsRefusedAtItsOwnIndex`, `TestOnlyAWriteMayFollowAnOverrideWithNoEditSince` and `TestACallFromAnOverrideThatWasGivenUpIsRefused` in `internal/storage/replica`.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestACallThatNamesAnEditWhichWasGivenUpIsRefused`.
