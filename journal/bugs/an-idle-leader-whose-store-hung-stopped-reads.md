# An idle leader whose store hung stopped reads

**Class:** hang. **State:** fixed.

**Found by** the simulation, once in about 50,000 schedules.

**How it showed.** The leader was cut off from C, and fenced it. Its own store hung, so only one replica could be read, until the next write.

**Cause.** Only writes timed the store, and only the leader can take C back.

**Fix.** A step of the scrub that takes 2 minutes also makes a replica unfit to lead. That left its rest of up to a day, in which it now reads one byte each minute under the same watch.

**Test.** `TestAnIdleLeaderWhoseStoreHangsKeepsNoPeerOut` and `TestAnIdleLeaderNoticesItsHungStoreWhileTheScrubRests` in `internal/storage/replica`.
