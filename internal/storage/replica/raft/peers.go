package raft

// Peers returns the two replicas other than self.
func Peers(self int) [Size - 1]int { return [...]int{(self + 1) % Size, (self + 2) % Size} }

// Third returns the replica that is neither a nor b.
func Third(a, b int) int { return Size - a - b }

// A peer is what a Node knows of another replica.
type peer struct {
	// node occupies the seat.
	node NodeID
	// history and term are from its latest message. In another history it is a stranger, and counts as unreachable.
	history    HistoryID
	term       uint64
	isStranger bool
	// status is from its latest message. It is only a hint, since a request may be long delayed.
	status Status
	// reachable is true from a message of the peer's until a call to it fails.
	reachable bool
	// answered is true from a reply of the peer's until a call to it fails, or it is fenced.
	answered bool
	// witness is from its first reply in which it had recovered.
	witness witness
	// greeted is the incarnation for which this replica has already left a term.
	greeted uint64
	// hello, vote and takeOver are requests that the peer is owed.
	hello, vote, takeOver bool
	// next is the first entry to send it, and matched says that it is known to hold those before.
	next    uint64
	matched bool
	// wanted is the commit index up to which to fetch from it, and fetched the last position that it sent.
	wanted  uint64
	fetched Position
	// withheld says that its last reply to a fetch brought none of the entries that it has. It may be unable to read them.
	withheld bool
	// trimmed is the index after which its log begins, if its last Append or reply to a Fetch said that this replica needs earlier ones.
	// Otherwise it is 0. supplies says that this replica took what it offered then, or would have with a store that reached trimmed.
	trimmed  uint64
	supplies bool
}

// peers holds one for each seat. That of the replica's own stays zero.
type peers [Size]peer

// Peer returns what a peer last said, and whether it has been heard since a call to it last failed.
func (p *peers) Peer(peer int) (status Status, reachable bool) {
	return p[peer].status, p[peer].reachable
}

// Greet asks for an exchange of statuses with a peer.
func (p *peers) Greet(peer int) { p[peer].hello = true }

// Occupant returns the node that this replica calls for a seat.
func (p *peers) Occupant(seat int) NodeID { return p[seat].node }

// IsStranger reports whether a peer's last message was of another history.
func (p *peers) IsStranger(peer int) bool { return p[peer].isStranger }

// MeetsStranger reports whether either peer IsStranger.
func (p *peers) MeetsStranger() bool { return p[0].isStranger || p[1].isStranger || p[2].isStranger }
