# No override gives up damage beside an old disk that needs a refill

**Class:** hang. **State:** open.

**Found by** a model that tested the store independently.

**How it showed.** C had the only good disk, but for one chunk. A was empty, and B was on a copy from before C's log began. After an override, A copied C's store with the damage. B said `no snapshot: this replica's store is damaged` of both peers, no replica got ready, and each further override said that nothing was overridden. Sound series could still be exported.

**Cause.** A circle. B's store is not empty, so it gives way only to a sound copy. Its peers give up no sample while B is behind, since it may yet supply that.

**Fix.** None yet. B could count as a stalled peer, as during an adoption. But that loss is neither marked nor logged, and this one must be, since two stores take part. Letting B take a damaged copy would drop the part of the range that its old store may hold. Neither was built: both risk samples, and the wait loses none. The [runbook](../../docs/runbooks.md#sluicedamagenotmended) has the way out, which is to move B's disk away and override again.

**Test.** `TestAnOverrideGivesUpDamageBesideAnOldDiskThatNeedsARefill`, expected to fail. It also follows the way out.
