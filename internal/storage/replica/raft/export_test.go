package raft

// The walks read these after every step, for which Status would be too slow.

func (n *Node) Role() Role        { return n.role }
func (n *Node) Committed() uint64 { return n.commit }

var RosterEntry = rosterEntry
