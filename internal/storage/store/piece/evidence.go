package piece

import (
	"math"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

// Evidence is what is known of some samples: the times of the first and
// the last, and that no two neighbours lie further apart than a gap. The zero value knows of no sample.
type Evidence struct {
	first         int64
	duration, gap uint32
}

func evidenceOf(first, last, gap int64) Evidence {
	return Evidence{first, uint32(last - first), uint32(max(min(gap, last-first), 1))}
}

// Shows reports whether one of the samples must lie in a range.
func (e Evidence) Shows(r Range) bool {
	last := e.last()
	if e.gap == 0 || r.Start > r.End || r.End < e.first || r.Start > last {
		return false
	}
	return r.Start <= e.first || r.End >= last || r.End-r.Start+1 >= int64(e.gap)
}

// Join returns evidence of the samples of both, unless that would have a gap longer than a range which e shows. Then it returns e.
func (e Evidence) Join(other Evidence, r Range) Evidence {
	first, last := min(e.first, other.first), max(e.last(), other.last())
	gap := max(int64(max(e.gap, other.gap)), max(e.first, other.first)-min(e.last(), other.last()))
	if other.gap == 0 || gap > r.End-r.Start+1 || last-first > math.MaxUint32 {
		return e
	}
	return evidenceOf(first, last, gap)
}

func (e Evidence) last() int64 { return e.first + int64(e.duration) }

// A SpacedLayer may know the gaps in a fragment without its chunk.
type SpacedLayer interface {
	// MaxGap returns a time that no gap in the picked fragment exceeds.
	MaxGap() (int64, error)
}

// Find returns evidence that Shows a range, if the current series has a sample there.
// It decodes a chunk only if the range lies inside a fragment, and may fit into one of its gaps.
func (u *Union) Find(r Range) (_ Evidence, found bool, _ error) {
	u.picked = u.picked[:0]
	for _, c := range u.current {
		if mask, ok := c.(*Mask); ok {
			if t, found, err := mask.keptEnd(r); found || err != nil {
				return evidenceOf(t, t, 0), found, err
			}
		}
		s, err := c.At(r.Start)
		gap := chunk.Window
		if s.Count == 0 || s.MinTime > r.End {
			s.Count = 0
		} else if spaced, ok := c.(SpacedLayer); ok {
			gap, err = spaced.MaxGap()
		}
		if e := evidenceOf(s.MinTime, s.MaxTime, gap); err != nil || s.Count > 0 && e.Shows(r) {
			return e, err == nil, err
		}
		u.picked = append(u.picked, s)
	}
	for i, c := range u.current {
		if u.picked[i].Count == 0 {
			continue
		}
		all, err := c.Samples(&u.codec)
		if err != nil {
			return Evidence{}, false, err
		}
		for _, times := range [...][]int64{all.Times, all.Between(r.Start, r.End).Times} {
			if len(times) == 0 {
				break
			}
			if e := evidenceOf(times[0], times[len(times)-1], chunk.LongestGap(times)); e.Shows(r) {
				return e, true, nil
			}
		}
	}
	return Evidence{}, false, nil
}
