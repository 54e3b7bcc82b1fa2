package version

import (
	"math/bits"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A Period is a day in UTC at level 0, or the 16 periods of the level below. All time is one period of level TopLevel.
type Period struct {
	Level int
	Index uint64
}

const (
	levelBits = 4
	// TopLevel is the level of the one period that holds all time.
	TopLevel = 6
)

// DayNumber counts the days from series.MinTime, which is a midnight.
func DayNumber(t int64) uint64 { return uint64(t-series.MinTime) / uint64(chunk.Window) }

// PeriodOf returns the shortest one that holds all of times.
func PeriodOf(times piece.Range) Period {
	first, last := DayNumber(times.Start), DayNumber(times.End)
	return Period{0, first}.Within((bits.Len64(first^last) + levelBits - 1) / levelBits)
}

// Within returns the period that holds p, at a level that is no lower.
func (p Period) Within(level int) Period {
	return Period{level, p.Index >> (levelBits * (level - p.Level))}
}

// Start returns its first time.
func (p Period) Start() int64 {
	return series.MinTime + int64(p.Index<<(levelBits*p.Level))*chunk.Window
}

// WholeDays widens r to midnights.
func WholeDays(r piece.Range) piece.Range {
	return piece.Range{Start: chunk.WindowStart(r.Start), End: chunk.WindowStart(r.End) + chunk.Window - 1}
}
