# Topologies of an earlier release put two replicas in one rack, and nothing said so

**Class:** loss. **State:** fixed. The operator is told, and has to move the replicas.

**Found by** a model that read the journal for admitted limits and reproduced them with real processes.

**How it showed.** Release a9136c6 wrote a topology for four machines in three racks. With the first rack killed, two of four shards were missing. `init`, the logs and `status --check` had said nothing.
Of 800 shards, 400 are affected with 4 machines, 200 with 8, and 40 with 40.

**Cause.** That release dealt nodes to the machines in turn, and the turn wraps inside a shard. [The fix](../a-replica-in-each-rack.md) was for new files only.

**Fix.** The order of the machines can be read back from the file, and with it the racks that the manual asked for. A replica must move if its shard was dealt in turn, and an earlier one of the three has its rack.
At first only that replica's log said so. Now `sluice status`, with or without `--check`, the status page, a gauge and the alert `SluiceReplicasShareARack` do, and the runbook has the steps. A move to a machine that is new to the file used to hide the other replicas' warnings, and no longer does.

`--check` still exits 0. It is what a rolling upgrade and the move itself wait on, and a file from the last release's `--no-racks` has the very same layout, and is right. Such a fleet adds `no_racks` to its file, which `--no-racks` now writes.
No node can move by itself, since only the operator starts processes. The order cannot be read back from a file whose nodes were reordered.

A model that tested the first form of the advice independently tried it on 90 files of that release and 90 of this one, for 3 to 37 machines. It named all 213 such shards, and no other.
The deduction has since been replaced: the topology [records each node's rack](../refusing-in-place-of-guessing-at-launch.md), and without that the status says that racks are unknown.

**Test.** `TestARootAmongTheFirstNodesInventsNoMove` in `internal/launch/cluster`, `TestRacksThatAreNotStatedAreUnknown` in `internal/model/topology`, and `TestAReplicaThatSharesARackIsNamedAndCanBeMoved` in `internal/dev/e2e/operations`.
