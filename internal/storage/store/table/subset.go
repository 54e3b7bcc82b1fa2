package table

import "math/bits"

// A Subset is some series, by number, and maybe others: numbers share bits if memory is short.
// It lets a cursor pass over the rest of a large table without making their keys.
//
// Series that began together have neighbouring numbers, and tend to end together.
// So it has bits only for the stretches of numbers in which it has a member.
type Subset struct {
	stretches []*stretch // by number, modulo their count
	made      []*stretch
	maxMade   int
}

const stretchNumbers = 4096

type stretch [stretchNumbers / 64]uint64

// NewSubset returns an empty subset, which is exact for so many consecutive numbers if maxBytes allows.
func NewSubset(numbers uint64, maxBytes int64) *Subset {
	const pointerBytes = 8
	count := min(numbers/stretchNumbers+1, uint64(maxBytes/pointerBytes/16))
	return &Subset{
		stretches: make([]*stretch, 1<<bits.Len64(count)),
		maxMade:   max(1, int(maxBytes*7/8/(stretchNumbers/8+2*pointerBytes))),
	}
}

func (s *Subset) slot(number uint64) int {
	return int(number / stretchNumbers & uint64(len(s.stretches)-1))
}

// Add adds a series.
func (s *Subset) Add(number uint64) {
	i := s.slot(number)
	switch {
	case s.stretches[i] != nil:
	case len(s.made) < s.maxMade:
		s.stretches[i] = new(stretch)
		s.made = append(s.made, s.stretches[i])
	default:
		s.stretches[i] = s.made[i%len(s.made)]
	}
	s.stretches[i][number%stretchNumbers/64] |= 1 << (number % 64)
}

// mayHave accepts a nil subset, which has all series.
func (s *Subset) mayHave(number uint64) bool {
	if s == nil {
		return true
	}
	bits := s.stretches[s.slot(number)]
	return bits != nil && bits[number%stretchNumbers/64]>>(number%64)&1 != 0
}

// mayMeet is false only if s has no number from first to last.
func (s *Subset) mayMeet(first, last uint64) bool {
	for i := range min(last/stretchNumbers-first/stretchNumbers+1, uint64(len(s.stretches))) {
		if s.stretches[s.slot(first+i*stretchNumbers)] != nil {
			return true
		}
	}
	return false
}

// SubsetCursor is Cursor for the series that may be in a subset.
func (f *File) SubsetCursor(subset *Subset, readAhead int64) Cursor {
	c := f.Cursor(nil, readAhead)
	c.Narrow(subset)
	return c
}
