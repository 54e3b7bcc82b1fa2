package clustermap

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A node may bring a layout of another line than the map's. There are two causes, and they differ shard by shard:
//
//   - Only the map has gone back. The shard has gone on in the other line, whose seats are the true ones.
//   - The shard has gone back too, as after a return to copies. It may have confirmed writes since, which the disks in
//     the other line's seats lack.
//
// Replicas that all start together need the map's answer before they serve. So the map records in which epoch each has
// started, and knows of the second case before the shard has confirmed anything.
// See journal/epochs-of-the-layout.md.

// BeginEpoch is for a round that goes on from disks, which may be old copies. The epoch is random, and not 0.
func (m *Map) BeginEpoch(epoch uint64) {
	earlier := m.Layout
	m.Relayout(func(l *topology.Layout) {
		l.Continue(earlier)
		l.Epoch = epoch
	})
}

// Contested returns the shards that a layout of another line has moved or split off, although they have gone on in this one.
// The topology says which shard is whose parent.
func (m *Map) Contested(other topology.Layout, t *topology.Topology) []int {
	if other.Origin != m.Origin {
		return nil
	}
	moved := slices.Concat(other.MovesBeyond(m.Layout), other.MovedApart(m.Layout))
	shards := slices.DeleteFunc(moved, func(shard int) bool {
		for shard >= max(t.FirstShards(), m.Layout.Shards) {
			shard = t.Parent(shard)
		}
		return !m.Rows[shard].hasGoneOnOutside(other)
	})
	slices.Sort(shards)
	return slices.Compact(shards)
}

// hasGoneOnOutside reports whether a quorum of the shard has started in epochs that a layout does not know.
func (r Row) hasGoneOnOutside(l topology.Layout) bool {
	outside := slices.DeleteFunc(r.StartedIn[:], func(epoch uint64) bool {
		_, isEarlier := l.Continues[epoch]
		return epoch == 0 || epoch == l.Epoch || isEarlier
	})
	return len(outside) > topology.Replicas/2
}

// Merge makes the map's layout continue one that it excludes, unless a shard is Contested. It keeps the content of the
// line that has moved shards. If both or neither have, it keeps that with the higher revision.
func (m *Map) Merge(other topology.Layout, t *topology.Topology) {
	own := m.Layout
	if other.Origin != m.Origin || !own.Excludes(other.Stamp()) || len(m.Contested(other, t)) > 0 {
		return
	}
	hasMoved, hasOtherMoved := len(own.MovesBeyond(other)) > 0, len(other.MovesBeyond(own)) > 0
	if hasMoved == hasOtherMoved && other.Revision >= own.Revision || hasOtherMoved && !hasMoved {
		m.takeLayout(other)
	}
	m.Relayout(func(l *topology.Layout) {
		l.Epoch = own.Epoch
		l.Continue(own)
		l.Continue(other)
	})
}
