# Notaries were void, and nothing said so

**Class:** outage. **State:** fixed. Commit cb4f9845 has it.

**Found by** two independent testers (models), on real processes.

In each case all nodes were ready, and yet shards waited for an operator after a blackout that left one site dead. The status now says of each replica if it has no notaries, if one of them fails, or if the map may have forgotten them.

| When | Cause | Fix | Test |
|---|---|---|---|
| A notary's disk was full. | The search for another only had each candidate sync, which a full disk passes. So it chose the same one again. | A candidate must save a record, and a notary that fails is no candidate. | `TestANotaryWithAFullDiskIsReplaced` and `TestNodesWithFullDisksAreNotChosenAsNotaries` in `internal/storage/replica` |
| An override had rebuilt the map. | A rebuild forgets all appointments, and a replica of a sound shard never asks the map. | The layout tells of each rebuild, and every replica then appoints its notaries again. | `TestReplicasAppointTheirNotariesAgainInARebuiltMap`, there too |
| The cluster had one shard on nine machines. | The default spares passed over a replica whose site had no other storage node yet. Two sites so had storage on one machine, which turns notaries off. | The plan goes by the machines that it was given. | `TestASingleShardGetsASpareInEachSite` in `internal/launch/cluster` |
