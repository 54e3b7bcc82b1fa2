# Damage in a log passed for a torn write

**Class:** loss. **State:** fixed; cbf88cf3 has it.

**Found by** an independent tester (a model), on real processes and ext4 disks.

**How it showed.** 100 writes were confirmed, the power was cut, and one bit was flipped in each log, each in another write. All replicas started without a word. An export said `complete`, with 1,450 of 5,000 samples.

**Cause.** The commit position is not synced while writes come, so after a power cut it may be 30 s old. Any bad record after it counted as the torn end, and all that followed was overwritten with zeros. The simulations damaged logs and cut the power, but missed the two together on all three disks.

**Fix.** `wal/torn.go`. A bad record is torn only if it looks so: the file ends in it, or one of its sectors is zeros. And no later append or file may follow.
For that, the first command of each append carries a mark, in a byte that commands did not use. The mark also says whether the entry before was committed. So a start gets the commit position back, keeps the later records, and has the bad entry made up for by a peer.
Any other damage makes the log lost, and is copied to `damaged` first.

**Rejected.** Syncing the commit position: a second sync for each round. Taking any later sound record for proof: the sectors of one append reach the disk in any order, so a plain power cut could then stop a shard.

**What is left.** Zeros or a cut that take the whole end of a log cannot be told from a crash. Such a disk is an old one, which a shard bears once at a time.

**Test.** `TestAfterAPowerCutDamageDoesNotPassForATornWrite` in `internal/storage/replica/wal`, and `TestLogsThatAreDamagedAfterAPowerCutMendEachOther` in `internal/storage/replica`.

**Cost.** No byte and no sync. cbf88cf3 ignores the marks. Its own records have none, so a flipped bit in them makes the log lost. A disk that leaves other bytes than zeros after a power cut counts as damaged.
