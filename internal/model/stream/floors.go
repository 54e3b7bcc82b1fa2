package stream

import (
	"iter"

	"kestrelgrid.example/sluice/internal/model/series"
)

// An Entry names an entry of a shard's log.
type Entry struct {
	Term  uint64 `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"`
}

// Less reports whether e comes before other.
func (e Entry) Less(other Entry) bool {
	return e.Term < other.Term || e.Term == other.Term && e.Index < other.Index
}

// Floors holds the last entries that a query server was told are saved, by the modulus and then the remainder that their
// shard had at the time. Both halves of a split continue its log, so an entry from before binds both.
type Floors map[int]map[int]Entry

// Raise notes an entry of the shard that had a residue, and reports whether that has raised its floor.
func (f *Floors) Raise(r series.Residue, e Entry) bool {
	if !(*f)[r.Modulus][r.Remainder].Less(e) {
		return false
	}
	if *f == nil {
		*f = make(Floors)
	}
	if (*f)[r.Modulus] == nil {
		(*f)[r.Modulus] = make(map[int]Entry)
	}
	(*f)[r.Modulus][r.Remainder] = e
	return true
}

// All yields the floors, in no order.
func (f Floors) All() iter.Seq2[series.Residue, Entry] {
	return func(yield func(series.Residue, Entry) bool) {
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
func (f Floors) Of(shard int) (last Entry) {
	for modulus, entries := range f {
		if e := entries[shard%modulus]; last.Less(e) {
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
