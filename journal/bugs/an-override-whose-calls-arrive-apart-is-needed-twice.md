# An override whose calls arrive apart can be needed twice

**Class:** hang. **State:** fixed.

**Found by** a model that tested its own fix of [an override that was not enough](one-override-was-not-enough-beside-a-given-up-copy.md), in the simulator. It did not show in 11 runs on real processes, on one machine.

**How it showed.** As in that bug, but C's copy is longer than A's log. One replica takes the override and tells the other, before the command's call to that one has arrived. C sets its disk aside, and starts again after a second. A call that arrives meanwhile finds C starting, or A without any peer, and has no effect. A second override ends the wait with all writes.

**Cause.** Each replica needs the operator's call itself, and C believes A's era only once there is an override.

**Fix.** At first none. A replica could take a peer's override for its own. That changes who may give up writes in every override, so it was not built for a wait that loses nothing.

An override is now one record in the map, made after all who take part have frozen. A disk that it gives up hands its part on to the blank one.

**Test.** `TestOneOverrideGoesOnFromTheCurrentHistory` and `TestAReseedOutlastsACrashAtAnyStep` in `internal/storage/replica`.
