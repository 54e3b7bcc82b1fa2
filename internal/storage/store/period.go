package store

import (
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// maxParts bounds the files that one split writes at once, and so its memory.
const maxParts = 32

// cutsOf divides times into the shortest periods of which there are at most maxParts.
// It returns their starts, apart from the first.
func cutsOf(times piece.Range) (cuts []int64) {
	first, last := version.Period{Level: 0, Index: version.DayNumber(times.Start)}, version.Period{Level: 0, Index: version.DayNumber(times.End)}
	for last.Index-first.Index >= maxParts {
		first, last = first.Within(first.Level+1), last.Within(last.Level+1)
	}
	for p := first; p != last; {
		p.Index++
		cuts = append(cuts, p.Start())
	}
	return cuts
}
