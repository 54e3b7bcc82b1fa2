# An override of damage passed over a replica that was behind

**Class:** loss. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** C's disk was full, so it ran but lacked a day. A and B lost one chunk of that day. An override dropped its 1,536 samples, and writes filled the gap with estimates.
C then got room, replayed the log, and refused the estimates as rivals. Once the other disks had been replaced, a `complete` export had the old values in place of all the confirmed ones.

**Cause.** A mend took any failure of a peer for "I cannot read it either", also "I am behind" and a timeout. So it gave up samples that were still in the log, or on a sound disk.
[The earlier fix](a-refill-undid-an-override-of-damage.md) then spared every replica a refill that had caught up once since its start, on the same false ground.

**Fix.** A peer's answer now says whether its copy is damaged. Samples are given up only if both peers have said so, in the very attempt that drops them, and the override is refused otherwise.
A replica passes a logged loss without a refill only if it took part, or has given that answer since its start.

Refilling every replica that took no part was simpler. But two sound replicas would then wait for the one that did, should it die.

It costs an operator a wait: the override is refused until a full or slow replica has caught up, which usually makes it needless.

**Test.** `TestAnOverrideOfDamageGivesUpNothingThatAPeerMayYetSupply` and `TestAnOverrideOfDamageGivesUpNothingForAPeerThatHasJustGone` in `internal/storage/replica`.
