# Topologies of an earlier release put two replicas in one rack, and nothing said so

**Class:** loss. **State:** open. The replicas warn of it, and the operator has to move them.

**Found by** a model that read the journal for admitted limits and reproduced them with real processes.

**How it showed.** Release a9136c6 wrote a topology for four machines in three racks. With the first rack killed, two of four shards were missing. `init`, the logs and `status --check` had said nothing.
Of 800 shards, 400 are affected with 4 machines, 200 with 8, and 40 with 40.

**Cause.** That release dealt nodes to the machines in turn, and the turn wraps inside a shard. [The fix](../a-replica-in-each-rack.md) was for new files only.

**Fix.** The order of the machines can be read back from the file, and with it the racks that the manual asked for. A replica whose shard lies on three consecutive machines, in a rack that an earlier one of the three already has,
logs that at its start, and names the machines of the rack that the shard lacks. The manual has the move.

Nothing can move it by itself, or fail a check: a file from `--no-racks` has the very same layout, and is right. Such a fleet gets the line too, which says when it applies.
A `rack` field would tell them apart, but the files in question do not have it. The order cannot be read back from a file whose nodes were reordered.

**Test.** `TestFollowingTheAdviceLeavesAReplicaInEachRack` in `internal/model/topology`. `TestTheCheckFailsForTwoReplicasInOneRack` in `internal/dev/e2e/operations` is marked as expected to fail.
A model that tested the advice independently tried it on 90 files of that release and 90 of this one, for 3 to 37 machines. It named all 213 such shards, and no other.
