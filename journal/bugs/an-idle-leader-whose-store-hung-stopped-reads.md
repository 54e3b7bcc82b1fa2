# An idle leader whose store hung stopped reads

**Class:** hang. **State:** open, in the case that is named below.

**Found by** the simulation, once in about 50,000 schedules.

**How it showed.** The leader was cut off from C, and fenced it. Its own store hung, so only one replica could be read, until the next write.

**Cause.** Only writes timed the store, and only the leader can take C back.

**Fix.** A step of the scrub that takes 2 minutes also makes a replica unfit to lead. While the scrub rests, it still takes a write.

**Test.** `TestAnIdleLeaderWhoseStoreHangsKeepsNoPeerOut` in `internal/storage/replica`.
