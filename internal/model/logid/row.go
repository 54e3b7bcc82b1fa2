package logid

import "slices"

// A Row is what the map records of a shard.
type Row struct {
	// Founding is the shard's, and GivenUp holds those others that an operator has decided against.
	Founding Founding   `json:",omitzero"`
	GivenUp  []Founding `json:",omitempty"`
	// Reseed began the current history. It is zero while the shard has its founding one.
	Reseed Reseed `json:",omitzero"`
	// Ancestors begins with the seed's history.
	Ancestors []Ancestor `json:",omitempty"`
	// Mark is the last committed roster that the shard has reported. No replica recovers with a log that ends before it.
	Mark Roster `json:",omitzero"`
}

// IsCurrent reports whether the shard is in a history.
func (r Row) IsCurrent(id HistoryID) bool {
	return id == r.Reseed.History.ID || id.IsFounding() && r.Reseed.History.ID.IsFounding()
}

// Continues returns the index through which the current history continues an earlier one.
// It knows no history that began after this copy of the map was made.
func (r Row) Continues(id HistoryID) (through uint64, known bool) {
	for _, a := range r.Ancestors {
		if a.ID == id {
			return a.Through, true
		}
	}
	return 0, id.IsFounding()
}

// Least returns the position that a log must reach. A rebuilt map may know only that the shard has been founded.
func (r Row) Least() Position {
	if r.Mark.Index == 0 && r.Founding != 0 {
		return Position{Index: 1}
	}
	return r.Mark.Position()
}

// HasAllOf reports whether the current history has all that an earlier one had committed.
func (r Row) HasAllOf(id HistoryID) bool {
	return slices.ContainsFunc(r.Ancestors, func(a Ancestor) bool { return a.ID == id && a.Lossless })
}
