# Cut-off founders answer for their former shard

**Class:** loss. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A shard's drained first nodes can answer for it while they are cut off, if they return on disks of fd531f7c, or `init` formats them.

**Cause.** A start at version 4 waits only 2 s for the map. The topology names no founding, so `init` takes silent peers for new ones; that case has no test yet.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestRetiredFoundersFromBeforeVersion5WaitForASilentMap`.
