# The proofs of continuity have holes

**Class:** loss. **State:** open.

**Found by** independent testers (models), who showed each on real processes. No fix has been tried, and none has a test yet.

- **A regrown shard vouches for writes that it never had (loss).** Copy a stopped cluster's disks, grow to two shards, and write. Shelve a disk of the new shard, and go back to the copies. Restart four times, write more, drain that node, grow again, and drain others until the layout is the later one. The shelved disk returns, and is erased. A new shard has no leaps (`raft.Node.Inherit`), `prover.askShards` leaves out the parent that knows the leap, and `Status.Holds` ignores the history's id.
- **After a power cut, a disk with lost writes is overwritten (loss).** Snapshot three running replicas, write, and cut the power a second later. All go back, and writes go on. A later disk returns, and nobody halts. Its commit position was not synced, so the writes look like an uncommitted tail. `durable.accept` replaces that across a leap, and `mayGiveWayTo` compares only through the commit. `mayLeapWithin` has the missing rule.
- **One lost block in each log stops the shard (outage, loss).** After 100 writes and a power cut, zero 4 KiB of each log, at writes 80, 50 and 20. It takes two overrides, and 3,700 of 5,000 samples are left. A block takes both copies of a header, and `Log.scan` ends there, although sound records follow.
- **A root forgets its attachments (loss, wrong answer).** Copy the disks of a cluster with an archive, restore a day, and go back while the root runs. Its export is complete without the day. `archive.Attach` calls the leader past `write.Coordinator`, which alone notes confirmed entries.
- **A growth ends a root's refusal (wrong answer).** Copy the disks, write, go back, and freeze the root while they start. It refuses, but after `sluice grow` it exports the moved series as empty, and takes other values for them. `write/holds.go` knows a claim only by the shard's own number.
- **A leaf of cbf88cf3 ends it too (wrong answer).** The same steps, with an old leaf and no growth. `attempt.poll` opens the stream again without `Confirmed`.
- **An upgrade keeps needless copies.** Restart cbf88cf3 five times, trim, upgrade, and put one replica on an older copy. Or drain an upgraded node beside two old voters. Its store stays in `overridden`: the peers have forgotten those leaps, or lack `shard.holds`, and nothing asks again.
- **No override ends a root's refusal once the shard has gone on.** It exits 1, "nothing was overridden". Restart the root.
- **An override may have to be repeated.** Empty all disks a second time while two servers are frozen. `override` exits 0, and the shard still waits 4 s later: in 3 of 4 runs, and 1 of 4 on cbf88cf3. The cause is unknown.
