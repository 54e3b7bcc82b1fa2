package placer

import (
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// mapVersion is that of the Map's encoding.
const mapVersion = 1

// A Map is what the placers keep.
type Map struct {
	Version int
	// Origin is drawn when the map is founded.
	Origin uint64
	// IsOpen says that a shard has reached version 5, which a growth needs.
	IsOpen bool            `json:",omitzero"`
	Rows   map[int]Row     `json:",omitempty"`
	Layout topology.Layout `json:",omitzero"`
	// Drained names the nodes that are to hold no replica, and the query servers that are being removed. None keeps the map.
	Drained []string `json:",omitempty"`
	// Unstarted names the spares that an operator has added, until they introduce themselves. The slice is never changed.
	Unstarted []string `json:",omitempty"`
	// Lost names the machines that were silent when an operator added another to their site. Their replicas are replaced
	// at once, even in a storm, until they answer again. The slice is never changed.
	Lost []string `json:",omitempty"`
	// Holds has the time, in milliseconds, until which each host's replicas are not replaced.
	Holds  map[string]int64 `json:",omitempty"`
	Tokens token.Set        `json:",omitempty"`
	// LastOrder is drawn anew for each order of an operator, so that a late copy of an earlier one can be refused.
	LastOrder uint64 `json:",omitzero"`
}

// A Row is a shard's.
type Row struct {
	raft.Row
	// Revision rises whenever a reseed that is under way must not be recorded any more.
	Revision uint64  `json:",omitzero"`
	Lineage  Lineage `json:",omitzero"`
	// Incarnations are those of the Cut that began the shard, if one did.
	Incarnations [topology.Replicas]uint64 `json:",omitzero"`
}

// A Lineage holds a shard's times for package lineage, in milliseconds. Each is 0 for never, and only rises.
type Lineage struct {
	// Began is that of the last `sluice init` or upgrade of one of its disks.
	Began int64 `json:"began_ms"`
	// Overridden is that of the last override of an earlier release. A history carries the time of any later one.
	Overridden int64 `json:"overridden_ms,omitempty"`
	// Acknowledged is that of the last loss which an operator has acknowledged.
	Acknowledged int64 `json:"acknowledged_ms,omitempty"`
}

// With returns the later of each time.
func (l Lineage) With(other Lineage) Lineage {
	return Lineage{max(l.Began, other.Began), max(l.Overridden, other.Overridden), max(l.Acknowledged, other.Acknowledged)}
}

// A Request reads a shard's row, and may change it first. Repeating one is harmless.
type Request struct {
	Shard int
	// Voids raises the row's revision.
	Voids  bool    `json:",omitzero"`
	Report *Report `json:",omitzero"`
	Record *Record `json:",omitzero"`
	Cut    *Cut    `json:",omitzero"`
	// Upgrades asks whether the shard may go on to version 5. It may as soon as the map exists.
	Upgrades bool `json:",omitzero"`
	// Spare is one that may be new to the cluster.
	Spare *topology.Node `json:",omitzero"`
	// Layout is the revision that the asker has, and AddedSum that layout's. The Client sets them.
	Layout, AddedSum uint64 `json:",omitzero"`
	// Lineage raises the row's.
	Lineage Lineage `json:",omitzero"`
	// Tokens are those that the map lacks, if any. The Client sets it.
	Tokens TokenExchange `json:",omitzero"`
	// Detours says that one of the shard's machines may be slow or absent, so that the client asks those last.
	Detours bool `json:"-"`
	// InCrowd says that every storage node may be asking the same now, so that a placer's silence means little at first.
	InCrowd bool `json:"-"`
}

// A Report tells of a committed roster, from a replica that has recovered.
type Report struct {
	History raft.History
	Roster  raft.Roster
}

// A Record begins a history, if the row still has the revision.
type Record struct {
	Revision uint64
	Reseed   raft.Reseed
	// Parent is the seed's history, and Abandons lists any others that the disks which take part have.
	Parent   raft.HistoryID
	Abandons []raft.HistoryID `json:",omitempty"`
	// GivesUp lists the foundings that an operator has decided against. Only so can the row get another.
	GivesUp []raft.Founding `json:",omitempty"`
}

// A Reply answers a Request.
type Reply struct {
	Origin  uint64
	Row     Row
	Placers []string
	// MayUpgrade answers Upgrades. Only placers of release 94bc2de8 ever refuse, while a query server is silent.
	MayUpgrade bool `json:",omitzero"`
	// Layout is set if it is later than the asker's.
	Layout *topology.Layout `json:",omitzero"`
	Tokens TokenExchange    `json:",omitzero"`
}

// Apply makes a request's changes.
func (m *Map) Apply(req Request) {
	if len(req.Tokens.Tokens) > 0 {
		m.Tokens = m.Tokens.Union(req.Tokens.Tokens)
	}
	if req.Spare != nil {
		m.admit(req.Spare)
	}
	if req.Cut != nil {
		m.recordCut(*req.Cut)
	}
	if !req.Voids && req.Report == nil && req.Record == nil && req.Lineage == (Lineage{}) {
		return
	}
	row := m.Rows[req.Shard]
	if req.Voids {
		row.Revision++
	}
	if req.Report != nil && !row.Founding.Excludes(req.Report.History.Founding) {
		row.report(*req.Report)
		m.IsOpen = true // only version 5 reports
	}
	if req.Record != nil && row.admits(*req.Record) {
		row.record(*req.Record)
		// A reseed is of version 5, and its roster is never reported.
		m.IsOpen = true
		if _, hasMoved := m.Layout.SeatedAt[req.Shard]; hasMoved { // a reseed's seats hold, whatever its term
			m.Relayout(func(l *topology.Layout) { l.SeatedAt[req.Shard] = row.seating() })
		}
	}
	row.Lineage = row.Lineage.With(req.Lineage)
	m.setRow(req.Shard, row)
}

func (m *Map) setRow(shard int, row Row) {
	if m.Rows == nil {
		m.Rows = map[int]Row{}
	}
	m.Rows[shard] = row
}

func (r *Row) seating() topology.Seating {
	return topology.Seating{Founding: uint64(r.Founding), Term: r.Mark.Term, Index: r.Mark.Index}
}

func (r *Row) admits(rec Record) bool {
	return rec.Revision == r.Revision && (!r.Founding.Excludes(rec.Reseed.History.Founding) || slices.Contains(rec.GivesUp, r.Founding))
}

func (r *Row) record(rec Record) {
	current, through, lossless := r.Reseed.History.ID, rec.Reseed.Through, rec.Reseed.Lossless
	// What an earlier history shares with the current one, it shares with the next only if that continues the current.
	if !r.IsCurrent(rec.Parent) {
		through, lossless = 0, false
	}
	ancestors := []raft.Ancestor{{ID: rec.Parent, Through: rec.Reseed.Through, Branch: rec.Reseed.Branch, Lossless: rec.Reseed.Lossless}}
	for _, a := range r.Ancestors {
		a.Through, a.Branch, a.Lossless = min(a.Through, through), cmp.Or(a.Branch, rec.Reseed.Branch), a.Lossless && lossless
		ancestors = addAncestor(ancestors, a)
	}
	for _, id := range append(rec.Abandons, current) {
		ancestors = addAncestor(ancestors, raft.Ancestor{ID: id})
	}
	r.Founding, r.GivenUp = cmp.Or(rec.Reseed.History.Founding, r.Founding), slices.Concat(r.GivenUp, rec.GivesUp)
	r.Reseed, r.Ancestors, r.Mark = rec.Reseed, ancestors, rec.Reseed.Roster
	r.Revision++
}

func addAncestor(ancestors []raft.Ancestor, added raft.Ancestor) []raft.Ancestor {
	if slices.ContainsFunc(ancestors, func(a raft.Ancestor) bool { return a.ID == added.ID }) {
		return ancestors
	}
	return append(ancestors, added)
}

// report raises the mark. A shard that runs in a history of which the map knows nothing shows that the map was
// rebuilt, or put back to a copy, after that reseed.
func (r *Row) report(rep Report) {
	if !r.Mark.Position().Less(rep.Roster.Position()) || rep.Roster.Position().Undoes(r.Mark.Position()) {
		return
	}
	_, isEarlier := r.Continues(rep.History.ID)
	switch {
	case r.IsCurrent(rep.History.ID):
		r.Founding, r.Mark = cmp.Or(r.Founding, rep.History.Founding), rep.Roster
	case !isEarlier:
		r.record(Record{Parent: r.Reseed.History.ID, Reseed: raft.Reseed{History: rep.History}})
		r.Mark = rep.Roster
	}
}
