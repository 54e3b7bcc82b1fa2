# An override set the last store aside

**Class:** loss. **State:** fixed.

**Found by** the simulation, whose move was then made to wait until the case had passed. A model that tried the manual's admitted limits showed it on real processes.

**How it showed.** B and C were lost just as A had refilled its store, and before its log had followed. After the override, A moved that store to `overridden`, and an export said `complete` with 0 of 100 series that had been saved long before.

**Cause.** An override kept what the logs held. A store ahead of its log was taken for one with entries that had been given up. A mend from a peer that is ahead, and a lost log, leave the same state.

**Fix.** Messages say how far a store is ahead of its log. At an override nobody recovers until that replica has decided: it adopts the store if that is further than every log, so that its log begins anew there, and the peers copy it. After a mend it first fills the gap with empty entries. A store still goes to `overridden` in two cases, in both of which another log is kept: that log is from after an override that the store is from before, or it is as long as the store but not known to be committed that far. The second used to mix the two silently. The new move found one more way, in 1 of 2,500 schedules: in a shard that had had an override, a crash right after a refill left the new store without the file of its era, and the next start set it aside. The copy now gets that file first. And the first version of the fix never ended in 2 of 1,200: after a power cut the survivor's store was further than the commit that its log remembered, so each copy of it looked doubtful, and was set aside. CI then met the same beside an older release, which does not say how far its store is.

**Test.** `TestAnOverrideKeepsAStoreThatIsAheadOfEveryLog`, `TestAnOverrideKeepsAStoreThatAMendHasPutAhead`, `TestAStoreThatAnOverrideHasGivenUpWinsNoLaterOne`, `TestARefilledStoreOutlastsACrashAfterAnOverride`, the scripts `store_*` and the move `overrideAfterARefill` in `internal/storage/replica`.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestOneOverrideGoesOnFromTheCurrentHistory` and `TestAnOverrideWaitsForWhatAStoreIsAboutToGet` and `TestAReseedOutlastsACrashAtAnyStep`.
