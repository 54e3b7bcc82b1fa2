// Package replica runs one storage node's part in its shard: it keeps the shard's log with its two
// peers, and applies it to the store.
//
// Package raft orders the log, package leadership decides who should lead, and package wal keeps the log on disk.
// Packages apply, refill, mend and scrub look after the store, package recovery brings a replica or its shard back
// after a fault, and packages split and heir grow the cluster. This package joins them all to the network, on the one
// goroutine of package eventloop.
// The clock only decides when things are tried, retention aside.
//
// # A write
//
//  1. The leader compares each request with its store, many at once. Its verdict is a command without the repeated,
//     conflicting and expired samples.
//  2. It rechecks the waiting verdicts against the entries that its store had not applied when they began, and appends
//     them as one round, with one sync. A verdict is made again after a new term, or after an edit or a cutoff in its
//     times.
//  3. It sends the round to both followers. Each syncs it, and then knows that it is on two disks: it is committed.
//  4. At the first reply the leader applies the round, answers the writers, and starts the next round. A request of
//     nothing but repeats waits for that too.
//
// In textbook Raft the leader syncs while it sends, and only the leader learns of a commit. Here the two syncs follow
// each other, and in return two replicas know of every commit before any writer does. A scan waits only until its
// replica has applied the entries that it knows to be committed. So any two replicas show every saved write between
// them, and reads never wait for a leader or an election.
//
// A replica whose store is behind takes no more samples than its memory has room for, so a disk that fills leaves it
// able to serve reads.
//
// While requests keep gathering, the leader rests between rounds for four times as long as its last sync took, up to
// 250 ms. Thousands of logs can then share one disk, and a lone write still leaves at once.
//
// A query server repeats a call that got no answer. Each attempt names the last deletion or replacement that the server
// knew of, and the leader refuses the attempt if the log has a later one, and an edit also if there has been an
// override since. So a repeat never undoes a deletion; such a write gets 503. To make that rare, a deposed leader goes
// on waiting for its entries, and tells their writers whether they were saved.
//
// Each edit names an intent that it has declared before. The leader screens every write against the open intents, and
// appends an edit only if no write since has met its own. See package intent.
//
// A client's withdrawal of a request is an entry in every shard's log. From the first one on, each call must name the
// clients' attempts that it carries, and the leader refuses those that are withdrawn. An edit that names no attempt has
// a ticket. Its server first asks a replica whether any edit since the ticket was of the same samples, and its call
// names the last edit that the answer covers.
//
// # Disks that fail
//
//	The disk                  The replica
//	------------------------  ----------------------------------------------------------------------------------------
//	hangs                     Answers nobody, since every answer waits for its sync. It is deposed and fenced like a
//	                          dead one, and is not ready after 2 s. An idle replica syncs every 10 s, to find out.
//	is full                   Hands over the lead, and takes no samples unless the shard needs its copy. The log keeps
//	                          256 KiB allocated for elections, fences and deletions, and the vote is written in place.
//	                          Once that space is gone, it does not campaign. If no follower has room for a leader's
//	                          entries, the leader takes them back (journal/taking-entries-back.md), by having itself
//	                          elected again. A replica whose store is stuck does the same once its log's index fills
//	                          an eighth of its memory.
//	fails a write             Closes its files, and starts again from the disk as after a crash.
//	has damaged an entry      Trims the log past it, if the store has it, and otherwise copies a snapshot. A scrub
//	                          reads the log again and again, at up to 2 MiB every 10 s.
//	seems damaged at a start  Reads it three times, since an error may pass. Damage to entries that the store holds
//	                          then costs nothing. Anything else that it cannot use goes to data_dir/damaged, and the
//	                          replica recovers from its peers. If none has a store to copy, it takes its own back once
//	                          that can be read.
package replica
