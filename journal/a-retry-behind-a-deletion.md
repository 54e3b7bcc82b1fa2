Replaced by [Edits and distant writers](edits-and-distant-writers.md) in which edits refuse a write, and in what a refusal costs. The rest holds.

# A retry behind a deletion

A query server sends a batch to a leader, and the link breaks. The batch may be saved. Until deletions existed, sending it again was harmless.
Now somebody may have seen those samples and deleted them in between, and the second copy would bring them back although their sender sent nothing.
A first copy that lingers in a frozen leader's socket can do the same, long after the sender got its 204 through another leader. Below, an *edit* is a deletion or a replacement.

| Option | Verdict |
|---|---|
| Never try again inside the cluster | It prevents the second copy, but not the lingering first one. Every election would also fail nearly all the fleet's requests, since each touches 734 of 800 shards. |
| Number each server's batches, and let shards remember the numbers | Exact, but a table for each of up to 441 servers would be part of every store and snapshot, with a rule for forgetting. |
| Give each attempt a deadline | A clock would decide an answer. |
| **Each attempt names the last edit that its sender knows, and the leader refuses it if the log has a later one** | Kept. It costs 8 bytes a call, and the shard keeps nothing new. |

A refusal names the newer edit. If every earlier attempt is known not to have been appended, the server adopts it and sends again, so an edit costs each
server one round trip. If an attempt went unanswered, the requests get 503: only their senders may send them again.

Three details came from working through schedules:

- **A leader names only saved edits.** Suppose it named an unsaved one at index 100, and was deposed. Its successor could put a real deletion at 95. An attempt that names 100 would then be accepted, although it never knew of that deletion.
- **A call that was never sent counts as not appended.** Otherwise, a server that had missed an old edit would fail its first write after any clean restart of the leader. The transport reports a link that broke before it connected.
- **A deletion may always be repeated.** What the second copy removes was written while the deletion was still under way, so either order is right.

The price is a needless 503 when a leader is lost and an unrelated edit reaches the same shard within the same second or so.
`TestRetryDoesNotUndoADeletion` has the schedule.
