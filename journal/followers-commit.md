# Followers commit, so reads never wait for an election

A leaf reads any two replicas, and does not go through the leader. Every saved write is in one of those two logs.
So the plan was that a replica serves a scan once every entry in its log has been applied or discarded. But in textbook Raft only the leader learns of a commit. When it dies under load, both followers have an undecided tail,
and every scan waits for an election. The aim for an export's pause was 250 ms, and noticing a frozen leader alone takes that long. Worse, if C is fenced and B dies, no election is
possible, and reads were promised to go on.

| Option | |
|---|---|
| Wait for the tail, and elect faster | Timeouts short enough for 250 ms depose leaders on a busy machine. It does nothing for the fenced case. |
| Serve the undecided tail too | The store would need a second, removable layer, and a reader could see a value that later loses. |
| Confirm a write only after a second message has told a follower of the commit | A further round trip for each write, and twice the messages. |
| The leader syncs before it sends | Chosen. |

With three replicas, the leader and any follower are a quorum. If the leader sends only what is on its disk, a follower that has synced an entry of the current term knows that it is committed.
So the follower commits, and the leader only learns of it from the reply. Two replicas know of each commit before any writer does, and a scan waits only for its own store.
An export's longest pause when its leader was frozen was 81 ms at the median of 100 faults and 85 ms at the 99th percentile.

The price is two syncs in a row. On a virtual machine whose sync takes under a millisecond, a lone write went from 1.3 to 1.7 ms. It also made the code smaller than expected:

- One rule covers all messages: save, then send. The core tracks no entries that are not yet durable, and one goroutine does it all.
- A hung disk needs no detector of its own, since that goroutine then answers nobody.
- The leader counts no acknowledgements, and a lone write needs no second message to announce its commit.

At first the leader was to count acknowledgements too, as a second way to commit. That has a hole. C acknowledges x while it still thinks itself fenced, so it does not commit.
The leader then learns that the lift is committed, counts C, and confirms x, although no other replica knows that x is committed. So the leader never counts.

Only one round of entries is in flight at a time, and what arrives meanwhile forms the next round. That is the whole of group commit. A leader that is cut off thus has at most one undecided round,
and can tell all later writers that nothing was appended.

## Two things that we got wrong

A scan at first waited only 500 ms for its store, and then failed so that the leaf would take the spare. But under a slow backfill all three stores lag by more, and no scan could have started.
It now waits in silence, and the leaf races a spare as it does for any slow node.

A deposed leader at first failed its waiting writes, because it may be the only one to know that they were committed. Beside deletions, a write with an unknown outcome gets 503, and an outside check
saw that in 4 of 71 stops in good order. The old leader now keeps them: it confirms one once a peer knows of the commit too, and refuses one whose place another entry has taken. A stopping leader also stays for half a second, to point writers to its successor.
