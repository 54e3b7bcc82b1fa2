package clustermap

import (
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A Cut is the news that a shard has split off another. Two of the parent's voters must know it to be committed.
type Cut struct {
	Parent, Child int
	// In is the history of the parent's replica that tells of it.
	In    logid.HistoryID
	Birth logid.Reseed
	// Heirs names the nodes of its roster, and Incarnations are the processes that have said that they hold the data.
	Heirs        [topology.Replicas]string
	Incarnations [topology.Replicas]uint64
}

// revisionsPerCut makes a layout with more shards the later one, whatever a map that has gone back does meanwhile.
const revisionsPerCut = 1 << 32

// recordCut adds the child to the map, unless an override has given its cut up.
// It also gives a map that has gone back the child's row again.
func (m *Map) recordCut(c Cut) {
	parent, row := m.Rows[c.Parent], m.Rows[c.Child]
	if !parent.IsCurrent(c.In) || parent.Founding.Excludes(c.Birth.History.Founding) || row.Reseed.History.ID != 0 {
		return
	}
	row.Row = logid.Row{Founding: c.Birth.History.Founding, Reseed: c.Birth, Mark: c.Birth.Roster}
	row.Revision, row.Lineage, row.Incarnations = row.Revision+1, row.Lineage.With(parent.Lineage), c.Incarnations
	row.StartedIn = parent.StartedIn // the child goes on from the same disks
	m.setRow(c.Child, row)
	if _, isSeated := m.Layout.Seats[c.Child]; isSeated {
		return
	}
	m.Relayout(func(l *topology.Layout) {
		l.Shards, l.Revision = max(l.Shards, c.Child+1), l.Revision+revisionsPerCut
		l.Seats[c.Child], l.SeatedAt[c.Child] = c.Heirs, row.seating(l)
		delete(l.Heirs, c.Child)
		// An heir that has lost its disk may have been taken for a spare since.
		maps.DeleteFunc(l.Learners, func(_ int, learner topology.Learner) bool { return slices.Contains(c.Heirs[:], learner.Node) })
	})
}

// Appoint makes some nodes the heirs of a shard's next child. They ask for its lineage when they start.
func (m *Map) Appoint(parent, child int, heirs [topology.Replicas]string) {
	m.Apply(Update{Shard: child, Lineage: m.Rows[parent].Lineage})
	m.Relayout(func(l *topology.Layout) { l.Heirs[child] = heirs })
}
