package stream

import (
	"iter"

	"kestrelgrid.example/sluice/internal/model/series"
)

// An Entry names one of a shard's log.
type Entry struct {
	Term  uint64 `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"`
}

// Less reports whether e comes before other.
func (e Entry) Less(other Entry) bool {
	return e.Term < other.Term || e.Term == other.Term && e.Index < other.Index
}

// A Floor is the last entry that a query server was told is saved.
type Floor struct {
	Entry
	// OnAll is set if the server recalls the floor from before its start. It is an earlier entry, which all three replicas had.
	// To lose that too, all three disks must go back, as an operator has them do on purpose. The floor does not bind such a log.
	OnAll Entry `cbor:"3,keyasint,omitzero" json:",omitzero"`
}

// IsRecalled reports whether the floor binds only a log that holds OnAll.
func (f Floor) IsRecalled() bool { return f.OnAll != Entry{} }

// Floors holds the last entries that a query server was told are saved, by the modulus and then the remainder that their
// shard had at the time. Both halves of a split continue its log, so an entry from before binds both.
type Floors map[int]map[int]Floor

// Raise notes an entry of the shard that had a residue.
func (f *Floors) Raise(r series.Residue, e Floor) {
	if old := (*f)[r.Modulus][r.Remainder]; e == old || e.Less(old.Entry) {
		return
	}
	if *f == nil {
		*f = make(Floors)
	}
	if (*f)[r.Modulus] == nil {
		(*f)[r.Modulus] = make(map[int]Floor)
	}
	(*f)[r.Modulus][r.Remainder] = e
}

// All yields the floors, in no order.
func (f Floors) All() iter.Seq2[series.Residue, Floor] {
	return func(yield func(series.Residue, Floor) bool) {
		for modulus, entries := range f {
			for remainder, e := range entries {
				if !yield(series.Residue{Remainder: remainder, Modulus: modulus}, e) {
					return
				}
			}
		}
	}
}

// Clone returns a copy that shares nothing with f.
func (f Floors) Clone() (clone Floors) {
	for residue, e := range f.All() {
		clone.Raise(residue, e)
	}
	return clone
}

// Of returns the last entry that a shard must hold, or zero.
func (f Floors) Of(shard int) (last Floor) {
	for modulus, entries := range f {
		if e := entries[shard%modulus]; last.Less(e.Entry) {
			last = e
		}
	}
	return last
}

// For returns a copy of the floors that bind some shards, or any that are split off from them. It is nil if there are none.
func (f Floors) For(p series.Placement, shards []int) (part Floors) {
	for modulus, entries := range f {
		for _, shard := range shards {
			for remainder := shard % modulus; remainder < modulus; remainder += p.Residue(shard).Modulus {
				part.Raise(series.Residue{Remainder: remainder, Modulus: modulus}, entries[remainder])
			}
		}
	}
	return part
}
