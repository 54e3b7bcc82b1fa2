package raft_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// The map has gone back since the first override, and knows nothing of its history.
func TestASecondOverrideKeepsTheBetterLogBesideAHistoryThatTheMapHasForgotten(t *testing.T) {
	forgotten := logid.NewHistoryID(7)
	disk := func(node raft.NodeID, history raft.HistoryID, last raft.Position) raft.Disk {
		status := raft.Status{Node: node, History: raft.History{ID: history}, Term: last.Term, Last: last, Commit: last}
		return raft.Disk{Status: status, Terms: []raft.Position{{}, {Term: last.Term, Index: 1}}, Store: last.Index}
	}
	for name, c := range map[string]struct {
		joined raft.Position
		seed   raft.NodeID
	}{
		"the replica that has joined it lags": {raft.Position{Term: 5, Index: 40}, 2},
		"it has saved entries in it":          {raft.Position{Term: 1<<32 + 5, Index: 60}, 1},
	} {
		disks := [raft.Size]raft.Disk{disk(1, forgotten, c.joined), disk(2, 0, raft.Position{Term: 5, Index: 100})}
		reseed, _ := raft.Override(raft.Row{}, raft.History{ID: logid.NewHistoryID(8)}, [raft.Size]raft.NodeID{1, 2, 3}, disks, false)
		if reseed.Seed != c.seed {
			t.Errorf("%s: the seed is node %d, want %d", name, reseed.Seed, c.seed)
		}
	}
}
