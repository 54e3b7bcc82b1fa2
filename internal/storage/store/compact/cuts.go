package compact

import (
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// MaxParts bounds the files that one split writes at once, and so its memory.
const MaxParts = 32

// CutsOf divides times into the shortest periods of which there are at most MaxParts.
// It returns their starts, apart from the first.
func CutsOf(times piece.Range) (cuts []int64) {
	first, last := version.Period{Level: 0, Index: version.DayNumber(times.Start)}, version.Period{Level: 0, Index: version.DayNumber(times.End)}
	for last.Index-first.Index >= MaxParts {
		first, last = first.Within(first.Level+1), last.Within(last.Level+1)
	}
	for p := first; p != last; {
		p.Index++
		cuts = append(cuts, p.Start())
	}
	return cuts
}
