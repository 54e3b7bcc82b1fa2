package clustermap

import (
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A Row is what the map has of one shard.
type Row struct {
	logid.Row
	// Revision rises whenever a reseed that is under way must not be recorded any more.
	Revision uint64  `json:",omitzero"`
	Lineage  Lineage `json:",omitzero"`
	// Incarnations are those of the Cut that began the shard, if one did.
	Incarnations [topology.Replicas]uint64 `json:",omitzero"`
	// StartedIn has the layout's epoch in which each seat's voter has last started, or been reseeded.
	// A child begins with its parent's.
	StartedIn [topology.Replicas]uint64 `json:",omitzero"`
	// Appointments name the notaries of its replicas, the latest last. The slice is never changed.
	Appointments []Appointment `json:",omitempty"`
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

// A Report tells of a committed roster, from a replica that has recovered.
type Report struct {
	History logid.History
	Roster  logid.Roster
}

// A Record begins a history, if the row still has the revision.
type Record struct {
	Revision uint64
	Reseed   logid.Reseed
	// Parent is the seed's history, and Abandons lists any others that the disks which take part have.
	Parent   logid.HistoryID
	Abandons []logid.HistoryID `json:",omitempty"`
	// GivesUp lists the foundings that an operator has decided against. Only so can the row get another.
	GivesUp []logid.Founding `json:",omitempty"`
}

func (r *Row) seating(in *topology.Layout) topology.Seating {
	return topology.Seating{Founding: uint64(r.Founding), Term: r.Mark.Term, Index: r.Mark.Index, Since: in.Stamp()}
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
	ancestors := []logid.Ancestor{{ID: rec.Parent, Through: rec.Reseed.Through, Branch: rec.Reseed.Branch, Lossless: rec.Reseed.Lossless}}
	for _, a := range r.Ancestors {
		a.Through, a.Branch, a.Lossless = min(a.Through, through), cmp.Or(a.Branch, rec.Reseed.Branch), a.Lossless && lossless
		ancestors = addAncestor(ancestors, a)
	}
	for _, id := range append(rec.Abandons, current) {
		ancestors = addAncestor(ancestors, logid.Ancestor{ID: id})
	}
	r.Founding, r.GivenUp = cmp.Or(rec.Reseed.History.Founding, r.Founding), slices.Concat(r.GivenUp, rec.GivesUp)
	r.Reseed, r.Ancestors, r.Mark = rec.Reseed, ancestors, rec.Reseed.Roster
	r.Revision++
}

func addAncestor(ancestors []logid.Ancestor, added logid.Ancestor) []logid.Ancestor {
	if slices.ContainsFunc(ancestors, func(a logid.Ancestor) bool { return a.ID == added.ID }) {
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
		r.record(Record{Parent: r.Reseed.History.ID, Reseed: logid.Reseed{History: rep.History}})
		r.Mark = rep.Roster
	}
}
