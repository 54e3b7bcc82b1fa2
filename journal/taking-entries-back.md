# Taking back entries that nobody has room for

A leader syncs a round before it sends it. If no follower has room for that round, nothing behind it can be committed: not the deletion that would make room, and not the lift that would let a healthy third replica count.
Say one replica went away and was fenced, a second one filled up, and the first came back. Writes then got 503 for ever, although two disks had room.

| Option | |
|---|---|
| Hold back enough for the largest round | Several MiB for each of thousands of logs, and a round has no fixed limit. |
| Followers promise room, and the leader appends no more | A round trip whenever rounds grow. It does not help if a fence lands behind an entry that only the fenced replica could take. |
| Let a lift commit without the full replica's copy | That changes the argument for fences, and does nothing for deletions. |
| **The leader takes the entries back** | Only an election, and only when it is stuck. |

Here [followers commit](followers-commit.md), so a leader cannot know by itself that an entry is uncommitted. It therefore has itself elected again, by every peer that could have committed the entry. Each vote says where the voter's log ends, and after the vote no earlier term can add to that log.
A fenced peer is not asked, unless the other peer holds the entry that lifts its fence. The rule has three conditions, and in the random walks a mutant without any one of them loses a committed entry.
A fence that [only its own replica holds](bugs/a-fence-that-only-its-replica-held-stopped-writes.md) is taken back too.

Two more things were wrong on full disks. A large round that did not fit marked the disk as full, but a small one that fitted cleared that flag. So `sluice_replica_disk_full` was 0 on all three while writes failed. The flag now stays until the large one would fit.
And a full follower spent the space that is held back on samples that the other two could commit without it. It now takes samples only if the shard needs its copy, and leaves half of that space.

The first version took entries back every second. With a follower that had no room even for the new term's first entry, the simulation reached term 295. The wait now doubles.

One case stays. If the full replica restarts in the second before the entries are taken back, it must fetch the entries before it may vote, since it cannot know that it never acknowledged them. With the third fenced, writes then wait for room on that disk.
