# A leader with no room to mend its store kept the lead, and refused repeats

**Class:** hang. **State:** fixed.

**Found by** the shard's simulation, in two of 100,000 schedules.

**How it showed.** The leader had a damaged file, and its mend failed for lack of room. Every write that repeated a sample of that file failed for as long as that lasted, though both followers were whole.

**Cause.** After a failed mend a leader refuses such writes, since no replica may be able to apply them. It hands over when its disk is full, but a mend can lack room long before writes do.

**Fix.** Messages say whether the sender's store has damage. A leader whose mend lacks room hands over to a follower without any, and the lead does not return to a preferred replica that has some.

Counting such a replica as unfit would stop all writes once both followers are. Handing over after any failed mend could give the lead to a replica that has lost the same samples, does not know yet, and logs a write that nobody can apply.

**Test.** `TestALeaderWithNoRoomToMendLeavesRepeatsToAFollower` in `internal/storage/replica`, with two mutants, and the script `damage` in `leadership`.
