# No override freed a shard from a lost block

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** After 100 writes, zero 4 KiB of the only log that is left, or the same entries in all logs. The shard stayed down through three overrides. Before logs went on [past a gap](one-lost-block-in-each-log-stopped-the-shard.md), two overrides left 2,300 of 5,000 samples. cbf88cf3 reaches the same dead end by a flipped bit in one entry of all logs.

**Cause.** Each store waited at the damaged entry for a refill. A salvage could already skip such an entry, but the survey knew only of damage to stores, so none was begun.

**Fix.** A replica reports the entry at which it is stuck, and its status names the override. If all that answer are stuck at the same one, or end before it, the override salvages (`override/lost_entry.go`). Replicas that are stuck at different entries are left to refill each other. One override now leaves 4,600 of the 5,000 samples.

The first version set disks aside only if a replica was absent. But the seed skips every entry that its own log has lost, and a peer may have one of the later ones. So each other disk that passes the entry is kept in `overridden`.

**Test.** `TestOneOverrideGivesUpOnlyTheEntriesThatNoReplicaHas`, `TestAnOverrideGivesUpNoEntryThatARefillCanBring`.

**Cost.** Those copies stay until an operator deletes them. Later entries that only the seed has lost are in them, and are not served.
