package importer

import (
	"cmp"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A stepGrid is the coarsest set of evenly spaced times that has all of an export's. Its zero value has no times.
type stepGrid struct {
	first, last int64
	// step is 0 while there is only one time.
	step     int64
	hasTimes bool
}

func (g *stepGrid) add(times []int64) {
	if !g.hasTimes {
		*g = stepGrid{first: times[0], last: times[0], hasTimes: true}
	}
	previous := g.first
	for _, t := range times {
		if gap := max(t-previous, previous-t); gap != g.step {
			g.step = gcd(g.step, gap)
		}
		previous = t
	}
	g.first, g.last = min(g.first, times[0]), max(g.last, previous)
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// mayBeSteps is false for times that have nothing in common.
func (g *stepGrid) mayBeSteps() bool { return g.hasTimes && g.step != 1 }

// isCoarse is false for times that are only whole seconds, or not even that. Most raw samples have such times.
func (g *stepGrid) isCoarse() bool { return g.step == 0 || g.step > 1000 }

// around returns the times of the samples from which the steps from first to last may have been computed.
// A lone step is taken for a day, which may have 25 hours.
func (g *stepGrid) around(first, last int64) (from, to int64) {
	reach := cmp.Or(g.step, calendar.Day*25/24) - 1
	return max(first-reach, series.MinTime), min(last+reach, series.MaxTime)
}

func (g *stepGrid) has(t int64) bool { return t == g.first || g.step != 0 && (t-g.first)%g.step == 0 }
