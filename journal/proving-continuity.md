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
- A new shard begins with its parent's, unless cbf88cf3 has split it off. For the time before the split, jobs ask its parent too.

The store's state was weighed as the place, since it travels with refills and splits. But package `raft` needs the list with each message, before anything is applied, and a store of cbf88cf3 would drop the field without a trace of the gap.
To infer gaps from the terms alone was dropped too: 1,024 elections between two cold starts look just like a forgotten leap.

## Limits

- Leaps that cbf88cf3 has both forgotten and trimmed are gone. A stale night from that stretch needs `--overwrite` once. While storage nodes still run that release, so does any night from before their last three cold starts.
- A night with steps that cbf88cf3 made without `--if-changed` records no log. Any change to it [needs `--overwrite`](bugs/an-old-night-of-steps-follows-a-rollback.md) once.
- A root holds all shards' outlines at once, so they share 65,536 leaps: 81 cold starts for each of 800 shards. A night from before that many is refused, never replaced.
- Two histories whose leaps end in the same term pass for each other: about one pair in 65,536, times the elections since.
- A disk that has lost its log is judged by [the branch that its store names](bugs/a-store-without-its-log-is-refilled-unseen.md). A store of cbf88cf3 names none, and is kept if a cold start lies among its entries.
