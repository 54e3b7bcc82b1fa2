# Other rounds starved a rebuild of the map

**Class:** hang. **State:** fixed.

**Found by** the developers (models): `TestAnOperatorKeepsOneLineOfAForkedMap` failed in 2 of 3,000 runs.

**How it showed.** An override beside a silent placer failed with "a later round has begun", though it had mended the map.

**Cause.** A forced round took its ballot, and then waited 2 s for the absent. That was safe only while no other round could pass. But the first placer that accepts the forced value starts a round at once, and can overtake the value on its way to the others. That round completes the rebuild. The forced one tries again, now beside a map that works, and each of its attempts is overtaken in those 2 s.

Seven thousand runs with a trace showed nothing, nor did yielding the processor in calls. Our first guess, proposers that forget the fork, was wrong. Delaying half of the accepts by up to 200 ms made 5 of 177 runs fail, and gave the trace.

**Fix.** A forced round first finds out who answers, without a ballot, and then asks only those. It is now as short as any other. That costs one more call to each placer.

**Test.** `TestAForcedRoundPassesBesideASilentPlacerAndOtherRounds`.
With the delayed accepts, no rebuild of 1,000 failed afterwards. In 21 of those runs a later, ordinary round was overtaken seven times and gave up; that was not looked into.
