# A log for thousands of replicas on one disk

2,400 files on one disk managed 9,000 syncs a second in all, and a synced append of 2 KB cost that disk 30 KB, most of it the file system's journal. The log also has to take
votes and deletions on a full disk, and to tell a torn end from damage.

| Need | Options | Chosen |
|---|---|---|
| Cheap small syncs | Fill files with zeros ahead, which doubles the bytes at 3 million samples a second. Reuse old files, which keeps deleted samples on the disk. | Only a small write that passes the file's end adds 64 KiB of zeros. Large rounds just append. |
| A full disk | A ballast file that is deleted in need; another process may take its space first. | 256 KiB stay allocated beyond the last record, and the vote is written in place. |
| Torn or damaged | A mark in the file's header, as the first release had, dirties a second page for every sync. | The commit position goes to the state file after each round, with no sync. A log that ends before it is damaged. |
| One flipped bit | Search for the next sound header. | Each header is written twice, 38 bytes more an entry. A bit then costs one entry's data, and the log keeps its shape. |

A damaged entry is not fetched by itself. If the store has it, the log is trimmed past it; if not, the replica copies a snapshot from a peer that got further. That is slow but rare, and needs no
call of its own. It works even with a different entry damaged on each of three replicas.

## No heartbeats

2,400 nodes that tick ten times a second would use cores. So work finds a dead leader: a query server whose call is overdue asks a follower, which pings the leader.
The ping is answered outside the goroutine that syncs, or a slow disk would look like a death, and a busy machine would hold elections. It fails only after a sync has taken 2 s.

That was not enough. With 2,000 senders on the full tree, on a 32-core machine that other work had already filled, every write was overdue and pings missed their 250 ms: about 3,900 elections in a minute,
at a load average of 1,250. Now a follower's timeout grows with the round trips and its own late timers of the last 20 s, and it takes both followers to depose a leader. The same run then had about 170,
at a load average of 850. Those are single runs under different loads, so they show only the direction. Doubling the timeout after each false alarm was not chosen: a leader that is really frozen
for a moment looks the same, and would slow the next failover.

With greetings alone, an idle shard took up to 12 s to fence a killed replica. A standing call to each peer would fail at once, but links with an open call are pinged every 2 s.
So the transport now reports when an idle link breaks, and the fence comes after 2.0 s.

A frozen file system showed a gap. An idle replica writes nothing, so it went on greeting, and was not fenced; the next peer to restart then waited for it. An idle replica now rewrites its state file
every 10 s, without a sync, and one that is asked by a peer which is about to stop syncs before it answers.

## Retention's large steps

A step of more than two days is held for a day of running time. That time could be logged by the leader each hour, but every replica counts it for itself and saves it every ten minutes: a replica that was away
then only holds longer. A first draft made a step final at once if it hid nothing. An empty cluster that starts with its clocks a year ahead would then have refused all writes for a year.
Such a step now removes nothing, and so can always be taken back. The step is measured from the last final cutoff, not from the oldest sample, so that "1d" for "30d" on three days of data counts as large.
