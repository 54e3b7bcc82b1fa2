package version

import (
	"cmp"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// A State is what the commands up to Index have decided, apart from series, samples and
// tombstones. It is the same on every replica.
type State struct {
	Index, LastEdit uint64
	Cutoff, Purged  int64
	NextNumber      uint64
	// Retreat is the index of the last command that took the cutoff back. Earlier releases do not note it.
	Retreat uint64 `json:",omitzero"`
	// FormerCutoff is the latest that was taken back, or 0. They do not note that either.
	FormerCutoff int64 `json:",omitzero"`

	// Generation counts the commands that have dropped series. A number is never given twice,
	// but only a command of the present generation is sure to name no series that is gone.
	Generation uint64
	// Removed is the index of the last deletion or purge, and Swept the last that a Sweep has covered.
	Removed, Swept uint64
	// DeletionsEnd is an index after that of the last deletion, whatever cuts and purges have followed. It is 0 until one of the three is applied.
	DeletionsEnd uint64 `json:",omitzero"`
	// Marked are the series of the Mark at MarkIndex that have not been written since.
	MarkIndex uint64
	Marked    NumberSet `json:",omitzero"`
	// These are set only while a store goes on alone, until its loss. FirstDoubted is the first number that may
	// mean another series in the log, or 0. HasSkipped says that the log has lost an entry.
	FirstDoubted uint64 `json:",omitzero"`
	HasSkipped   bool   `json:",omitzero"`

	Withdrawals withdrawal.List `json:",omitzero"`
	Losses      Losses          `json:",omitzero"`
	Cut         LastCut         `json:",omitzero"`
}

// DeletedThrough returns an index that no deletion has followed.
func (s State) DeletedThrough() uint64 {
	if s.DeletionsEnd == 0 { // also if an earlier release has applied them
		return s.Removed
	}
	return s.DeletionsEnd - 1
}

// Clone returns a copy that later commands do not change.
func (s State) Clone() State {
	if s.Marked.Bitmap != nil {
		s.Marked = NumberSet{s.Marked.Clone()}
	}
	return s
}

// A NumberSet is a set of series. The zero value is empty.
type NumberSet struct{ *roaring64.Bitmap }

// Has reports whether a series is in the set.
func (s NumberSet) Has(number uint64) bool { return s.Bitmap != nil && s.Contains(number) }

// Len returns the number of series.
func (s NumberSet) Len() int64 {
	if s.Bitmap == nil {
		return 0
	}
	return int64(s.GetCardinality())
}

// Meets reports whether s has a member in r.
func (s NumberSet) Meets(r NumberRange) bool {
	return s.Bitmap != nil && s.Rank(r.Last) > s.Rank(r.First-1)
}

// With returns the union, and changes neither set.
func (s NumberSet) With(other NumberSet) NumberSet {
	switch {
	case other.Bitmap == nil:
		return s
	case s.Bitmap == nil:
		return other
	}
	return NumberSet{roaring64.Or(s.Bitmap, other.Bitmap)}
}

// Without returns s less the members of other that lie in r.
func (s NumberSet) Without(other NumberSet, r NumberRange) NumberSet {
	if s.Bitmap == nil || other.Bitmap == nil {
		return s
	}
	part := other.Clone()
	part.RemoveRange(0, r.First)
	part.RemoveRange(r.Last+1, segment.MaxNumber+1)
	if rest := roaring64.AndNot(s.Bitmap, part); !rest.IsEmpty() {
		return NumberSet{rest}
	}
	return NumberSet{}
}

// MarshalText implements encoding.TextMarshaler.
func (s NumberSet) MarshalText() ([]byte, error) {
	text, err := s.ToBase64()
	return []byte(text), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *NumberSet) UnmarshalText(text []byte) error {
	s.Bitmap = roaring64.New()
	_, err := s.FromBase64(string(text))
	return err
}

// A NumberRange is the series' numbers from first to last, both inclusive.
type NumberRange struct{ First, Last uint64 }

// These are the empty ranges and the full ones.
var (
	NoNumbers  = NumberRange{segment.MaxNumber, 0}
	AllNumbers = NumberRange{1, segment.MaxNumber}
	NoTimes    = piece.Range{Start: series.MaxTime + 1, End: series.MinTime - 1}
	AllTimes   = piece.Range{Start: series.MinTime, End: series.MaxTime}
)

// Has reports whether a number lies in r.
func (r NumberRange) Has(number uint64) bool { return r.First <= number && number <= r.Last }

// All returns r as a set.
func (r NumberRange) All() NumberSet {
	set := roaring64.New()
	set.AddRange(r.First, r.Last+1)
	return NumberSet{set}
}

// Overlaps reports whether the two have a number in common.
func (r NumberRange) Overlaps(other NumberRange) bool {
	return r.First <= other.Last && other.First <= r.Last
}

// Covers reports whether r has all numbers of other.
func (r NumberRange) Covers(other NumberRange) bool {
	return r.First <= other.First && other.Last <= r.Last
}

// Hull returns the least range that covers both.
func (r NumberRange) Hull(other NumberRange) NumberRange {
	return NumberRange{min(r.First, other.First), max(r.Last, other.Last)}
}

// DoubtNextNumbers notes that the numbers from NextNumber on may mean other series in the log.
func (s *State) DoubtNextNumbers() { s.FirstDoubted = cmp.Or(s.FirstDoubted, s.NextNumber) }

// A cut is the store's part in splitting a shard. It is a deletion of all time whose tombstone tests a series' hash in
// place of its labels. So scans, tallies, mends, excerpts, purges and sweeps need no rule of their own for it.

// A LastCut is what the state keeps of the latest cut.
type LastCut struct {
	Index   uint64
	Modulus int
	Note    []byte `json:",omitempty"`
}

// ResidueAt returns the series that the store holds in a state.
func (id Identity) ResidueAt(s *State) series.Residue {
	modulus := cmp.Or(s.Cut.Modulus, id.Shards)
	return series.Residue{Remainder: id.Shard % modulus, Modulus: modulus}
}

// Losses are the times that an operator has given up damaged samples.
type Losses struct {
	Count uint64
	// Last is when the last was logged, in milliseconds.
	Last int64
}

// IsUnswept reports whether a removal has come since the last sweep.
func (s State) IsUnswept() bool { return s.Removed > s.Swept }
