# A new voter that the map never heard of

**Class:** hang. **State:** open; the first case that was found is fixed. Commit 94bc2de8 has it.

**Found by** the simulation of healing, in two of about 20,000 schedules.

**How it showed.** A spare became a voter in a drain, and the leader crashed before it had told the map. The drain was undone, so the map took that node for a spare again. It then came back on an empty or old disk.
The former leader waited for it for good, and the shard took no writes. With the old disk an override refused too, since the node was running.

**Cause.** A node without its disk takes only the seat that the map gives it. Only a leader, or one of a pair, reported a roster, and the shard could elect no leader without that node.

**Fix.** A replica that has recovered and has no leader also reports its roster, if a call to the node that was added last has failed. The map then seats that node, and it is refilled. That costs the map one request from each such replica for each roster.
A first version also reported a node that it had only not heard from yet, and so listed a voter that could not vote; `TestAShardSurvivesADeathOnceTheMapListsItsNewVoter` caught that.

**What is open.** Nobody reports the roster if both other voters restart, or if it was never committed, as in the second schedule. The shard then waits until an operator stops that node and overrides. Both other voters have every write.
The cause of all three is that the map cancels a learner without knowing that no log names it. It should keep the learner until a leader has said so.

**Test.** `TestAFollowerTellsTheMapOfANewVoterThatHasLostItsDisk` in `internal/storage/replica`, with a mutant. `TestAShardThatRestartsFindsANewVoterThatHasLostItsDisk` is expected to fail.
