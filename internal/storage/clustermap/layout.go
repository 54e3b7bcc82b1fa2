package clustermap

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Relayout changes the layout.
func (m *Map) Relayout(change func(*topology.Layout)) {
	m.Layout = m.Layout.Clone()
	m.Layout.Origin, m.Layout.Revision = m.Origin, m.Layout.Revision+1
	before := len(m.Layout.Added)
	change(&m.Layout)
	for _, n := range m.Layout.Added[before:] {
		m.Layout.AddedSum = xxhash.Sum64(fmt.Append(nil, m.Layout.AddedSum, *n))
	}
}

// Plan adds a node that has yet to be started.
func (m *Map) Plan(n *topology.Node) {
	m.Relayout(func(l *topology.Layout) { l.Add(n) })
	if n.Role == topology.Storage {
		m.Unstarted = append(slices.Clip(m.Unstarted), n.Name)
	}
}

// admit adds a spare to the layout, unless that has had one of its name. Other nodes' files may lack it.
func (m *Map) admit(spare *topology.Node) {
	m.Unstarted = slices.DeleteFunc(slices.Clone(m.Unstarted), func(name string) bool { return name == spare.Name })
	if !slices.ContainsFunc(m.Layout.Added, spare.Is) && !slices.Contains(m.Layout.Removed, spare.Name) {
		m.Relayout(func(l *topology.Layout) { l.Added = append(l.Added, spare) })
	}
}

// IsBehind reports whether a node knows a later layout of this map, and of its line, than the map itself has.
//
// A map that has gone back may count up to a revision which it has used before. Of two layouts with one revision,
// the later is the one that follows later rosters.
func (m *Map) IsBehind(known topology.Layout) bool {
	isTwin := known.Revision == m.Layout.Revision && isSeatedLater(known, m.Layout) && !isSeatedLater(m.Layout, known)
	return known.Origin == m.Origin && !known.Excludes(m.Layout.Stamp()) && (known.Revision > m.Layout.Revision || isTwin)
}

// isSeatedLater reports whether a layout has any shard's seats from a later roster than another layout has.
func isSeatedLater(l, other topology.Layout) bool {
	for shard, at := range l.SeatedAt {
		if position(other.SeatedAt[shard]).Less(position(at)) {
			return true
		}
	}
	return false
}

func position(at topology.Seating) logid.Position {
	return logid.Position{Term: at.Term, Index: at.Index}
}

// CatchUp gives a map that has been rebuilt, or put back to a copy, the later layout that its node knows.
func (m *Map) CatchUp(known topology.Layout) {
	if !m.IsBehind(known) {
		return
	}
	isTwin := known.Revision == m.Layout.Revision
	if m.takeLayout(known); isTwin {
		m.Relayout(func(*topology.Layout) {}) // so that the nodes which have the map's own take this one
	}
}

// takeLayout replaces the map's. The shards that have moved thus get their foundings back.
func (m *Map) takeLayout(known topology.Layout) {
	m.Layout = known
	for shard, at := range known.SeatedAt {
		if row, founding := m.Rows[shard], logid.Founding(at.Founding); row.Founding != founding {
			row.Row, row.Revision = logid.Row{Founding: founding}, row.Revision+1
			m.setRow(shard, row)
		}
	}
}

// FollowMarks gives each seat to the node that its shard has last reported there. After CatchUp a mark may be
// older than the layout. It would then seat nodes that have been emptied since, and an override would begin from those.
// Or the mark may be of another line than the layout, and then only an operator can choose.
func (m *Map) FollowMarks(t *topology.Topology) {
	if l := t.Layout(); l.Origin != m.Layout.Origin || l.Stamp() != m.Layout.Stamp() {
		t = t.With(m.Layout)
	}
	for shard, row := range m.Rows {
		if row.Mark.Term == 0 || shard >= t.Shards || !MayReseat(row.Mark, m.Layout.SeatedAt[shard]) {
			continue
		}
		var names [topology.Replicas]string
		hasMoved := false
		for seat, node := range t.Replicas(shard) {
			reported := cmp.Or(t.NodeByID(uint64(row.Mark.Nodes[seat])), node)
			// A learner may have been given to another shard before its own has reported it, by then as out.
			hasLeft := seat == row.Mark.Out() && !reported.IsSpare() && reported.Shard != shard
			if !hasLeft && !reported.Is(node) {
				node, hasMoved = reported, true
			}
			names[seat] = node.Name
		}
		if hasMoved {
			m.Relayout(func(l *topology.Layout) {
				l.SeatedAt[shard] = row.seating(l)
				if l.Seats[shard] = names; slices.Contains(names[:], l.Learners[shard].Node) {
					delete(l.Learners, shard)
				}
			})
		}
	}
}

// MayReseat reports whether a roster can be the one that a shard's seats are from, or follow it.
func MayReseat(r logid.Roster, at topology.Seating) bool {
	return !r.Position().Less(position(at)) && !r.Position().Undoes(position(at))
}

// PreferMarks has the map's marks decide the seats, whichever line the layout is from.
// Layouts spread by their revision, and an absent node may have any of the other line's. So that leaps to the time,
// which no count of changes reaches, and which puts an operator's later choice above an earlier one.
func (m *Map) PreferMarks() {
	m.Relayout(func(l *topology.Layout) {
		l.Revision = max(l.Revision, uint64(time.Now().UnixMilli()))
		for shard := range l.SeatedAt {
			if row := m.Rows[shard]; row.Mark.Term > 0 {
				l.SeatedAt[shard] = row.seating(l)
			}
		}
	})
}
