# A replaced machine forked the map

**Class:** hang. **State:** fixed before any release.

**Found by** the simulation, once in about 50,000 schedules.

**How it showed.** The map said that two placers had gone on apart, and no replica could start.

**Cause.** A proposer reads its own member without a call. So a second process of a placer's name counted its own old disk in quorums, beside another bad disk. That is read from the trace; the seed was not replayed.

**Fix.** A placer calls a new incarnation back at its address before it accepts its value, as replicas do.

**Test.** `TestAReplacedMachineThatBootsDoesNotKeepTheMap` in `internal/storage/replica`.
