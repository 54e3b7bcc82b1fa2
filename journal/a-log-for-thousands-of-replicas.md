Replaced by [Leaders that move](leaders-that-move.md) in one detail: a leader whose disk is slow now loses the lead. The rest holds.

# A log for thousands of replicas on one disk

2,400 files on one disk managed 9,000 syncs a second in all, and a synced append of 2 KB cost that disk 30 KB, most of it the file system's journal. The log also has to take
votes and deletions on a full disk, and to tell a write that a crash cut short from damage.

| Need | Options | Chosen |
|---|---|---|
| Cheap small syncs | Fill files with zeros ahead, which doubles the bytes at 3 million samples a second. Reuse old files, which keeps deleted samples on the disk. | Only a small write that passes the file's end adds 64 KiB of zeros. Large rounds just append. |
| A full disk | A ballast file, deleted when space is needed. But another process may take that space first. | 256 KiB stay allocated beyond the last record, and the vote is written in place. |
| Telling a cut write from damage | Record the synced length in the file's header, as the first release did. That dirties a second page for every sync. | The commit position goes to the state file after each round, with no sync. A log that ends before it is damaged. |
| One flipped bit | Search for the next sound header. | Each header is written twice, 38 bytes more an entry. A flipped bit then costs at most one entry's data, and the later entries can still be found. |

A damaged entry is not fetched by itself. If the store has already applied it, the log is trimmed past it. If not, the replica copies a snapshot from a peer that got further. That is slow but rare, and needs no
new kind of call. It works even with a different entry damaged on each of three replicas.

## No heartbeats

Heartbeats ten times a second on 2,400 nodes would keep whole cores busy. So a dead leader is noticed only when there is work for it: a query server whose call is overdue asks a follower, which pings the leader.
The ping is answered outside the goroutine that syncs, or a slow disk would look like a death, and a busy machine would hold elections. It fails only after a sync has taken 2 s.

That was not enough. With 2,000 senders on the full tree, on a 32-core machine that other work had already filled, every write was overdue and pings missed their 250 ms: about 3,900 elections in a minute,
at a load average of 1,250. Now a follower's timeout grows if, in the last 20 s, round trips were slow or its own timers fired late, and it takes both followers to depose a leader. The same run then had about 170,
at a load average of 850. Those are single runs under different loads, so they show only the direction. Doubling the timeout after each false alarm was not chosen: a leader that is really frozen
for a moment looks the same, and would slow the next failover.

Idle replicas greet each other every 10 s. With that alone, an idle shard took up to 12 s to fence a killed replica. A standing call to each peer would fail at once, but links with an open call are pinged every 2 s.
So the transport now reports when an idle link breaks, and the fence comes after 2.0 s.

A frozen file system showed a gap. An idle replica writes nothing, so it went on greeting, and was not fenced; the next peer to restart then waited for it. An idle replica now rewrites its state file
every 10 s, without a sync, so it notices a frozen disk. And when a peer is about to stop and asks after it, it syncs before it answers.

## Retention's large steps

When the cutoff moves by more than two days, the samples are hidden at once, but deleted only after a day of running time. The leader could have logged that time each hour.
Instead every replica counts it for itself and saves it every ten minutes, so a replica that was away only waits longer. A first draft made a step final at once if it hid nothing. An empty cluster that starts with its clocks a year ahead would then have refused all writes for a year.
Such a step now removes nothing, and so can always be taken back. The step is measured from the last final cutoff, not from the oldest sample, so that mistyping "30d" as "1d" counts as a large step even on three days of data.
