# Proving that a cluster continues a copy

A loss looks like a deletion. So whatever replaces a backup, a night, a table's night or a disk must first show that the shard still has the log entries from which that copy was made.

## What was wrong

The sign of a rollback is the random leap of the term at a shard's cold start. Four functions looked for it, each in its own way, and all took "no contradiction" for "continues".
That was also their answer if the leap was forgotten, if the log was shorter, or if no replica had reported one. See [the bug in the nightly jobs](bugs/nightly-jobs-took-a-rollback-for-a-deletion.md), and [the one in refills](bugs/a-refill-overwrote-a-disk-with-lost-writes.md).

## One test

`continuity.Holds` compares two outlines of a log: the entries on both sides of each leap, and the last. It has four answers.

| Verdict | A job | A replica that needs a refill |
|---|---|---|
| Held | replaces the copy | is refilled |
| Unknown: no log, or a shorter one | asks again for `--retry-for`, and then fails | does not occur: the peer is ahead |
| Forgotten | refuses | sets its disk aside |
| Diverged | refuses | halts the shard, or sets its disk aside after an override |

A replica reports its log once it counts for reads, and two must have. Readiness would be the wrong condition: three replicas with damage that they cannot mend are not ready, and their other days must still be backed up.

## Every leap

With that test alone, four harmless restarts would make each stale night ask for `--overwrite`. So a replica keeps all leaps, at 24 bytes each.

- The log's state still has four, as release cbf88cf3 reads it. It is written in place, so a full disk can vote. The whole list is a file beside it, written only from the fifth leap on.
- The list says up to which index it may have gaps. A replica fills those from its own log at each start, and from its peers' greetings while it recovers. So a lost file heals, and a disk of cbf88cf3 regains the leaps that its log has not trimmed.
- A new shard begins with none. For the time before the split, its parent answers.

The store's state was weighed as the place, since it travels with refills and splits. But package `raft` needs the list with each message, before anything is applied, and a store of cbf88cf3 would drop the field without a trace of the gap.
To infer gaps from the terms alone was dropped too: 1,024 elections between two cold starts look just like a forgotten leap.

## Limits

- Leaps that cbf88cf3 has both forgotten and trimmed are gone. A stale night from that stretch needs `--overwrite` once. While storage nodes still run that release, so does any night from before their last three cold starts.
- A night with steps that cbf88cf3 made without `--if-changed` records no log. A refresh refuses to make it smaller. A rollback that only changes its values passes.
- A root holds all shards' outlines at once, so they share 65,536 leaps: 81 cold starts for each of 800 shards. A night from before that many is refused, never replaced.
- Two histories whose leaps end in the same term pass for each other: about one pair in 65,536, times the elections since.
- A disk that has lost its log has no position to compare. Its store is refilled as before.

## Open bugs that have no test yet

Independent testers (models) showed each on real processes. No fix has been tried.

- **A regrown shard vouches for writes that it never had (loss).** Copy a stopped cluster's disks, grow to two shards, and write. Shelve a disk of the new shard, and go back to the copies. Restart four times, write more, drain that node, grow again, and drain others until the layout is the later one. The shelved disk returns, and is erased. A new shard has no leaps (`raft.Node.Inherit`), `prover.askShards` leaves out the parent that knows the leap, and `Status.Holds` ignores the history's id.
- **After a power cut, a disk with lost writes is overwritten (loss).** Snapshot three running replicas, write, and cut the power a second later. All go back, and writes go on. A later disk returns, and nobody halts. Its commit position was not synced, so the writes look like an uncommitted tail. `durable.accept` replaces that across a leap, and `mayGiveWayTo` compares only through the commit. `mayLeapWithin` has the missing rule.
- **One lost block in each log stops the shard (outage, loss).** After 100 writes and a power cut, zero 4 KiB of each log, at writes 80, 50 and 20. It takes two overrides, and 3,700 of 5,000 samples are left. A block takes both copies of a header, and `Log.scan` ends there, although sound records follow.
- **A root forgets its attachments (loss, wrong answer).** Copy the disks of a cluster with an archive, restore a day, and go back while the root runs. Its export is complete without the day. `archive.Attach` calls the leader past `write.Coordinator`, which alone notes confirmed entries.
- **A growth ends a root's refusal (wrong answer).** Copy the disks, write, go back, and freeze the root while they start. It refuses, but after `sluice grow` it exports the moved series as empty, and takes other values for them. `write/holds.go` knows a claim only by the shard's own number.
- **A leaf of cbf88cf3 ends it too (wrong answer).** The same steps, with an old leaf and no growth. `attempt.poll` opens the stream again without `Confirmed`.
- **An upgrade keeps needless copies.** Restart cbf88cf3 five times, trim, upgrade, and put one replica on an older copy. Or drain an upgraded node beside two old voters. Its store stays in `overridden`: the peers have forgotten those leaps, or lack `shard.holds`, and nothing asks again.
- **No override ends a root's refusal once the shard has gone on.** It exits 1, "nothing was overridden". Restart the root.
- **An override may have to be repeated.** Empty all disks a second time while two servers are frozen. `override` exits 0, and the shard still waits 4 s later: in 3 of 4 runs, and 1 of 4 on cbf88cf3. The cause is unknown.
