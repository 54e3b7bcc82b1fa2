// Package raft decides the order of one shard's log. It is a pure state machine: its caller owns
// the disk, the network and every timer.
//
// It is Raft for three seats, with five changes. docs/replication.md argues for each.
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
package raft
