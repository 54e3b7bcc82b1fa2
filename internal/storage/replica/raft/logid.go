package raft

import "kestrelgrid.example/sluice/internal/model/logid"

// The names of logs and of their entries are defined in package logid, so that the cluster's map can record them
// without importing the state machine. They are part of this package's interface too.
type (
	// A Position names an entry.
	Position = logid.Position
	// A NodeID names a node.
	NodeID = logid.NodeID
	// A Roster names the node in each seat.
	Roster = logid.Roster
	// A HistoryID names a history.
	HistoryID = logid.HistoryID
	// A History names one line of committed entries.
	History = logid.History
	// An Ancestor names an earlier history.
	Ancestor = logid.Ancestor
	// A Reseed names the start of a history.
	Reseed = logid.Reseed
	// A Founding names one start of the shard from formatted disks.
	Founding = logid.Founding
	// A Row is what the map records of a shard.
	Row = logid.Row
)

// These are the constants of those types.
const (
	Size       = logid.Size
	None       = logid.None
	Everything = logid.Everything
	NamesNodes = logid.NamesNodes
)
