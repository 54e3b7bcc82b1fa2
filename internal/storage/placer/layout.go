package placer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// Adopt makes a layout from the map the node's own, unless it has a later one.
func (c *Client) Adopt(l topology.Layout) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t := c.Topology.Snapshot(); l.Supersedes(t.Layout()) {
		_ = c.Topology.Replace(t.With(l)) // it has the same settings
	}
}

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

func (m *Map) isBehind(known topology.Layout) bool {
	return known.Origin == m.Origin && known.Revision > m.Layout.Revision
}

// catchUp gives a map that has been rebuilt, or put back to a copy, the later layout that its node knows.
// The shards that have moved thus get their foundings back.
func (m *Map) catchUp(known topology.Layout) {
	if !m.isBehind(known) {
		return
	}
	m.Layout = known
	for shard, at := range known.SeatedAt {
		if row, founding := m.Rows[shard], raft.Founding(at.Founding); row.Founding != founding {
			row.Row, row.Revision = raft.Row{Founding: founding}, row.Revision+1
			m.setRow(shard, row)
		}
	}
}

// followMarks gives each seat to the node that its shard has last reported there. After catchUp a mark may be
// older than the layout. It would then seat nodes that have been emptied since, and an override would begin from those.
// Or the mark may be of another line than the layout, and then only an operator can choose.
func (m *Map) followMarks(t *topology.Topology) {
	if l := t.Layout(); l.Origin != m.Layout.Origin || l.Revision != m.Layout.Revision {
		t = t.With(m.Layout)
	}
	for shard, row := range m.Rows {
		at := m.Layout.SeatedAt[shard]
		seated := raft.Position{Term: at.Term, Index: at.Index}
		if row.Mark.Term == 0 || shard >= t.Shards || row.Mark.Position().Less(seated) || row.Mark.Position().Undoes(seated) {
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
				l.SeatedAt[shard] = row.seating()
				if l.Seats[shard] = names; slices.Contains(names[:], l.Learners[shard].Node) {
					delete(l.Learners, shard)
				}
			})
		}
	}
}

// preferMarks has the map's marks decide the seats, whichever line the layout is from.
// Layouts spread by their revision, and an absent node may have any of the other line's. So that leaps to the time,
// which no count of changes reaches, and which puts an operator's later choice above an earlier one.
func (m *Map) preferMarks() {
	m.Relayout(func(l *topology.Layout) {
		l.Revision = max(l.Revision, uint64(time.Now().UnixMilli()))
		for shard := range l.SeatedAt {
			if row := m.Rows[shard]; row.Mark.Term > 0 {
				l.SeatedAt[shard] = row.seating()
			}
		}
	})
}

// Out returns the seat that the shard has last reported to be out, or raft.None.
func (m *Map) Out(shard int) int {
	if row, ok := m.Rows[shard]; ok {
		return row.Mark.Out()
	}
	return raft.None
}

// Change takes edit through a round of this node's, and returns the map as that has left it.
// edit may be called more than once, each time on a new copy.
func (p *Placer) Change(ctx context.Context, edit func(*Map)) (Map, error) {
	o, err := p.change(ctx, register.Change{}, edit)
	return o.Map, err
}

// Accepted returns the last map that this node has accepted, if any. It may never be chosen, so only a Change may act on it.
// All callers share it, and none may change it.
func (p *Placer) Accepted() (_ Map, ok bool) {
	v, _ := p.member.Accepted()
	m, err := p.coder.decode(v.Data)
	return m, err == nil
}

// AwaitLead returns true once the node Leads, or false if ctx ends first.
func (p *Placer) AwaitLead(ctx context.Context) bool {
	return p.tender.awaitLead(ctx, p.tender.cameToLead)
}

// Leads reports whether this node is the first placer that answers.
func (p *Placer) Leads() bool { return p.tender.leads.Load() }
