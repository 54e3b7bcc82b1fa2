# Former placers can form a quorum

**Class:** wrong answer. **State:** open.

**Found by** a model that read the code.

**How it showed.** Only in the register's own tests. Placers that an override has left out, or retired ones of which several are on old disks, go on with the map of their time if they reach no later placer. Replicas that are cut off with them could then resume an ended history.

**Cause.** All that they can reach is exactly in an earlier state.

**Fix.** None is known. Nodes that an override gives up must be stopped, and should return while the rest can be reached.

**Test.** `TestMembersThatAForcedRoundLeftOutFormNoQuorum` and `TestRetiredMembersOnOldDisksFormNoQuorum` in `internal/storage/placer/register` are expected to fail.
