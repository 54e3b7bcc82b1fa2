package store

import (
	"math/bits"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A period is a day in UTC at level 0, or the 16 periods of the level below. All time is one period of level topLevel.
type period struct {
	level int
	index uint64
}

const (
	levelBits = 4
	topLevel  = 6
)

// dayNumber counts the days from series.MinTime, which is a midnight.
func dayNumber(t int64) uint64 { return uint64(t-series.MinTime) / uint64(chunk.Window) }

// periodOf returns the shortest one that holds all of times.
func periodOf(times piece.Range) period {
	first, last := dayNumber(times.Start), dayNumber(times.End)
	return period{0, first}.within((bits.Len64(first^last) + levelBits - 1) / levelBits)
}

// within returns the period that holds p, at a level that is no lower.
func (p period) within(level int) period {
	return period{level, p.index >> (levelBits * (level - p.level))}
}

func (p period) start() int64 {
	return series.MinTime + int64(p.index<<(levelBits*p.level))*chunk.Window
}

// maxParts bounds the files that one split writes at once, and so its memory.
const maxParts = 32

// cutsOf divides times into the shortest periods of which there are at most maxParts.
// It returns their starts, apart from the first.
func cutsOf(times piece.Range) (cuts []int64) {
	first, last := period{0, dayNumber(times.Start)}, period{0, dayNumber(times.End)}
	for last.index-first.index >= maxParts {
		first, last = first.within(first.level+1), last.within(last.level+1)
	}
	for p := first; p != last; {
		p.index++
		cuts = append(cuts, p.start())
	}
	return cuts
}

// wholeDays widens r to midnights.
func wholeDays(r piece.Range) piece.Range {
	return piece.Range{Start: chunk.WindowStart(r.Start), End: chunk.WindowStart(r.End) + chunk.Window - 1}
}
