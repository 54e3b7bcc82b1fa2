// Package raft decides the order of one shard's log. It is a pure state machine: its caller owns
// the disk, the network and every timer.
//
// It is Raft for three seats, with five changes.
//
// Followers commit. A leader sends only entries that are on its own disk, so a follower that has
// stored an entry of the current term knows that it is on two disks. The leader learns of the
// commit from the reply. Two voters therefore know of a commit before any writer does, and a
// reader of any two voters never waits for an election.
//
// No disk is trusted at a start. A Node begins in the role Recovering, in which it neither votes
// nor acknowledges. See recovery.go, and notary.go for clusters with sites.
//
// A roster in the log names the voters: three, or a pair while one seat is out. See roster.go.
//
// A shard that cannot go on begins a new history from one replica, and the cluster's map says which
// history is the current one. See history.go and reseed.go.
//
// Any replica may fetch entries from a peer whose log is better, so catching up needs no leader.
//
// # Use
//
// Replicas talk in calls: every request gets one reply or fails. After each method that changes a
// Node, and before any message leaves or any entry is applied, the caller makes the Update durable:
//
//	reply := node.Answer(request) // or Step, Campaign, Propose, ...
//	save(node.Update())
//	apply(node.Commit())
//	send(reply)
//	for each peer with no call in flight: if m, ok := node.Request(peer); ok { call(node.Occupant(peer), m) }
//
// A Node holds no command's data. The caller attaches entries to the messages that want them.
//
// docs/replication.md explains why these changes are needed, and the words history, era, founding and leap.
//
// # Rosters
//
// A roster is an entry that names the voters by id. It changes by one node at a time, and only once the last change is
// committed: {A,B,C}, {A,B}, {A,B,C}. A node outside the roster is a learner. It fetches entries, and counts for
// nothing.
//
//	Rule                                                      Without it
//	--------------------------------------------------------  --------------------------------------------------------
//	Until a replica knows that its last roster is committed,  A could save a write with C, lose its disk, and recover
//	its voters are the smaller of the last two.               from B, which lacks that write.
//	A replica that starts beside a pair, or as one of it,     Two old copies would confirm each other. Or it would
//	asks the map.                                             recover from a partner that has missed a reseed.
//	Each stream names the voters, and a leaf reads two        A learner could confirm a replica that has missed a
//	replicas together only if each names the other.           write.
//
// On three machines that also run the roots, the map cannot record a stand-in, so the roster makes each pair fixed:
// nobody may stand in for one of it. Either of the two may then be read beside C, and suffices for a recovery, unless C
// or a root shows a later override.
//
// # Reseeds
//
// A history is one line of a shard's committed entries. Every message, log and store names its history, and replicas of
// different ones do not hear each other. A reseed ends a history that cannot go on, and begins the next from one
// replica, the seed, under a random id:
//
//  1. Note the revision of the shard's row in the map.
//  2. Freeze the replicas that take part, on disk. They no longer vote, take entries or answer reads.
//  3. Record the new history, if the revision is unchanged. A replica that starts, or that thaws after 10 s, raises it.
//  4. Each replica that hears of the record joins the new history. If it holds a committed entry that the record gives
//     up, its disk moves to data_dir/overridden, and it is refilled.
//
// These are the cases:
//
//	When                                  Who starts it                          What is lost
//	------------------------------------  -------------------------------------  -------------------------------------
//	A pair has been unable to commit for  Either of the pair. It becomes a pair  Nothing: each of a pair holds every
//	2 s, and C has caught up              with C.                                committed entry.
//	B is gone for 2 s while C's removal   A. It becomes a pair with C, if both   Nothing: every quorum has one of the
//	or addition is not known to be        have recovered and their logs are      two.
//	committed                             equal.
//	A replica or two disks are gone for   An operator. The seed has the best     What only the absent disks held.
//	good                                  log, or a store that is ahead of
//	                                      every log.
//	No replica can read some samples      An operator. The seed applies its      Those samples.
//	                                      whole log, drops those samples
//	                                      (journal/one-replica-salvages.md),
//	                                      and is copied.
//
// After a loss, leaders refuse every edit and attempt that was named before it, since the loss may have included a
// later edit or a withdrawal.
//
// # Forks
//
// If a loss goes unnoticed, the shard saves other entries at indexes that it has used, and a disk with the first ones
// may return. Two disks are bad at once only if two replicas recover at once.
//
// So when those greet each other, the term leaps by a random 1,024 to 66,559, and the two lines use different terms. A
// replica remembers every leap in its log, also once that is trimmed, up to 16,384.
//
// A peer's commit that does not fit those is a contradiction. Each side may lack what the other has confirmed, so all
// three replicas halt, and change nothing.
//
// A disk is refilled only from a peer whose leaps show that it holds the disk's entries. If the peer has forgotten
// those leaps, or has had an override since the fork, the disk moves to overridden first.
//
// A store names its last leap itself, so that also holds when its log is gone. If an override goes on from such a
// store, each disk with another last leap moves to overridden. Entries that are not known to be committed are copied to
// overridden if a cold start has gone on without them, on another disk in their seat.
//
// Backups, exports and tables put the same question (journal/proving-continuity.md) to each shard before they replace
// anything.
//
// # Versions
//
// A version names the kinds of entries, messages and files that a release can read. Every message says which one its
// sender knows. Once a replica has heard that all three know a newer one, it saves that in its log's state, and every
// message spreads it. Only then is anything of that version used. From then on an older release refuses the disk, and
// is refused as a peer. sluice_replica_version shows the version in use.
//
// Rosters that name nodes, histories and reseeds came with version 5. A shard with older disks takes it once all three
// of its replicas run and the map exists. raft/version4.go has the rules until then.
package raft
