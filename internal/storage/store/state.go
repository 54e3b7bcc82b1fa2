package store

import (
	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// A state is what the commands up to Index have decided, apart from series, samples and
// tombstones. It is the same on every replica.
type state struct {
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
	Marked    numberSet `json:",omitzero"`
	// These are set only while a store goes on alone, until its loss. FirstDoubted is the first number that may
	// mean another series in the log, or 0. HasSkipped says that the log has lost an entry.
	FirstDoubted uint64 `json:",omitzero"`
	HasSkipped   bool   `json:",omitzero"`

	Withdrawals withdrawal.List `json:",omitzero"`
	Losses      Losses          `json:",omitzero"`
	Cut         lastCut         `json:",omitzero"`
}

// deletedThrough returns an index that no deletion has followed.
func (s state) deletedThrough() uint64 {
	if s.DeletionsEnd == 0 { // also if an earlier release has applied them
		return s.Removed
	}
	return s.DeletionsEnd - 1
}

func (s state) clone() state {
	if s.Marked.Bitmap != nil {
		s.Marked = numberSet{s.Marked.Clone()}
	}
	return s
}

// A numberSet is a set of series. The zero value is empty.
type numberSet struct{ *roaring64.Bitmap }

func (s numberSet) has(number uint64) bool { return s.Bitmap != nil && s.Contains(number) }

func (s numberSet) len() int64 {
	if s.Bitmap == nil {
		return 0
	}
	return int64(s.GetCardinality())
}

// meets reports whether s has a member in r.
func (s numberSet) meets(r numberRange) bool {
	return s.Bitmap != nil && s.Rank(r.last) > s.Rank(r.first-1)
}

func (s numberSet) with(other numberSet) numberSet {
	switch {
	case other.Bitmap == nil:
		return s
	case s.Bitmap == nil:
		return other
	}
	return numberSet{roaring64.Or(s.Bitmap, other.Bitmap)}
}

// without returns s less the members of other that lie in r.
func (s numberSet) without(other numberSet, r numberRange) numberSet {
	if s.Bitmap == nil || other.Bitmap == nil {
		return s
	}
	part := other.Clone()
	part.RemoveRange(0, r.first)
	part.RemoveRange(r.last+1, segment.MaxNumber+1)
	if rest := roaring64.AndNot(s.Bitmap, part); !rest.IsEmpty() {
		return numberSet{rest}
	}
	return numberSet{}
}

// MarshalText implements encoding.TextMarshaler.
func (s numberSet) MarshalText() ([]byte, error) {
	text, err := s.ToBase64()
	return []byte(text), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *numberSet) UnmarshalText(text []byte) error {
	s.Bitmap = roaring64.New()
	_, err := s.FromBase64(string(text))
	return err
}

// A numberRange is the series' numbers from first to last, both inclusive.
type numberRange struct{ first, last uint64 }

var (
	noNumbers  = numberRange{segment.MaxNumber, 0}
	allNumbers = numberRange{1, segment.MaxNumber}
	noTimes    = piece.Range{Start: series.MaxTime + 1, End: series.MinTime - 1}
	allTimes   = piece.Range{Start: series.MinTime, End: series.MaxTime}
)

func (r numberRange) has(number uint64) bool { return r.first <= number && number <= r.last }

func (r numberRange) all() numberSet {
	set := roaring64.New()
	set.AddRange(r.first, r.last+1)
	return numberSet{set}
}

func (r numberRange) overlaps(other numberRange) bool {
	return r.first <= other.last && other.first <= r.last
}

func (r numberRange) covers(other numberRange) bool {
	return r.first <= other.first && other.last <= r.last
}

func (r numberRange) hull(other numberRange) numberRange {
	return numberRange{min(r.first, other.first), max(r.last, other.last)}
}
