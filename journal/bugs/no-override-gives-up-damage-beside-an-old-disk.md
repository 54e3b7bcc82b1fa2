# No override gives up damage beside an old disk that needs a refill

**Class:** hang. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** C had the only good disk, but for one chunk. A was empty, and B was on a copy from before C's log began. After an override, A copied C's store with the damage. B said `no snapshot: this replica's store is damaged` of both peers, no replica got ready, and each further override said that nothing was overridden. Sound series could still be exported.

**Cause.** A circle. B's store is not empty, so it gives way only to a sound copy. Its peers give up no sample while B is behind, since it may yet supply that.

**Fix.** Now [one replica salvages](../one-replica-salvages.md), and the others copy it. B supplies what its old store safely can, and otherwise counts as lacking the samples. An override no longer waits for a replica that needs a refill.

**Test.** `TestAnOverrideGivesUpDamageBesideAnOldDiskThatNeedsARefill` in `internal/storage/replica`.
