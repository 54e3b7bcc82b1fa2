# A restarted leaf hid its record of a new shard

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster grew, and a leaf confirmed a write to the new shard while one replica was away. After a power cut, the other two replicas returned on older disks. Exports through the root then said `complete` without that write, for 0.6 to 2 s, until the leaf showed the shard its record. That happened in four runs of four.

**Cause.** A starting replica asks the root what was confirmed, and the root asks the leaves. A leaf answered for each shard of its topology. But a server that has just started knows only the shards of its file, and hears of a growth from the storage nodes, which were still waiting for this answer.

**Fix.** The answer covers every shard on which the server has a floor, whatever its topology says.

**Test.** `TestAServerNamesItsFloorsOnShardsThatItsTopologyLacks` in `internal/confirmed`.
