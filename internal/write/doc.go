// Package write takes samples and edits to the leaders of their shards. It runs on every
// query server, and keeps on disk only a record of what it has confirmed (see package confirmed).
//
// A request of 2,000 series has two or three samples for each of 800 shards, and a call
// and its syncs cost as much as a thousand samples. So calls are shared:
//
//	source ──▶ items by shard ── span ──▶ the shard's queue ──▶ a call to its leader
//
// An idle queue sends at once, and a busy one gathers the spans of many requests into one call.
// A request is answered when its last span is saved and recorded, or when its first span fails.
//
// # A shard in trouble
//
// Only the requests that touch the shard wait for it. They follow a lead that moves, wait out an election, and go
// through a follower if only that one reaches the leader. They fail, for their sender to repeat, in these cases:
//
//   - The shard has no leader for 3 s, or its leader saves nothing for 10 s.
//   - Their late samples stand behind over 10 s of comparisons.
//   - A call got no answer, and a deletion has reached the shard since, which a retry might undo.
//
// When the server's own link is full, new requests stand in line before any part is sent, and fail after 15 s there.
//
// # Edits
//
// A deletion or replacement changes only samples that were saved before it began. It begins by declaring its intent to each
// leader (intent.go), either when its ticket is issued (ticket.go) or before each call. So no call that is still on its way
// when the edit fails can change a later write.
//
// # Gathering
//
// A busy server sends each shard one call a period, which is 0.56 ms for each shard of the cluster, and 450 ms at most.
// All busy servers call a shard at the same moment of the period, so that one round of syncs serves them all. A call
// names each series by a hash, and the leader asks for the labels of those that it does not know.
//
// # Late and repeated samples
//
// Retries, backfills and the second sender of a pair bring samples that the leader must compare with the saved ones,
// bit for bit. It compares an ordinary call only with its memory.
//
// Samples that need its files come back to the server, and join a second queue, with up to eight calls at a time. The
// leader reads for one second for each such call. Those that need the archive go on to a third.
//
// So live requests never wait for a disk, and a file that is slow or damaged holds up only the requests that need it.
package write
