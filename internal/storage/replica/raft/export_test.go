package raft

// The walks read this after every step, for which Status would be too slow.

func (n *Node) Committed() uint64 { return n.commit }

var RosterEntry = rosterEntry
