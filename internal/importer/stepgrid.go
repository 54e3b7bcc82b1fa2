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
	// shortest is the least gap between two samples of a series, or 0.
	shortest int64
	// hasEvenGaps says that some series has two like gaps in a row.
	hasEvenGaps bool
	// isOffCalendar says that some gap is no whole number of days, as every step of a calendar is.
	isOffCalendar bool
}

// The least and the most by which a zone's clocks change for summer time.
const (
	minClockChange = 30 * 60 * 1000
	maxClockChange = 2 * 60 * 60 * 1000
)

// isWholeDays reports whether gap is one or more days, give or take a change of the clocks.
func isWholeDays(gap int64) bool {
	return gap > maxClockChange && (gap+maxClockChange)%calendar.Day <= 2*maxClockChange
}

// areAlike reports whether two gaps may be steps of one query. Only those of a calendar differ in length.
func areAlike(a, b int64) bool {
	return a == b || isWholeDays(a) && isWholeDays(b) && min(a, b) >= nearly(max(a, b))
}

// nearly returns the least length of another step of a calendar, which may be a February or a day of 23 hours.
func nearly(step int64) int64 { return step - step/8 }

func (g *stepGrid) add(times []int64) {
	if !g.hasTimes {
		*g = stepGrid{first: times[0], last: times[0], hasTimes: true}
	}
	g.step = gcd(g.step, max(times[0]-g.first, g.first-times[0]))
	var before int64
	for i := 1; i < len(times); i++ {
		gap := max(times[i]-times[i-1], times[i-1]-times[i])
		if gap == 0 {
			continue
		}
		if gap != g.step {
			g.step = gcd(g.step, gap)
		}
		g.shortest = min(cmp.Or(g.shortest, gap), gap)
		g.hasEvenGaps = g.hasEvenGaps || areAlike(gap, before)
		g.isOffCalendar = g.isOffCalendar || !isWholeDays(gap)
		before = gap
	}
	g.first, g.last = min(g.first, times[0]), max(g.last, times[len(times)-1])
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// mayBeSteps is false for times that have nothing in common.
func (g *stepGrid) mayBeSteps() bool { return g.hasTimes && (g.step != 1 || g.shortest == 1) }

// calendarReach is the length of a step that follows a calendar, at the least. Such steps differ, as months do, or days
// across a change of the clocks, and so their grid is much finer than they are. It is 0 for other times.
func (g *stepGrid) calendarReach() int64 {
	if g.isOffCalendar || g.step < minClockChange || g.shortest <= g.step {
		return 0
	}
	return nearly(g.shortest)
}

// around returns the times of the samples from which the steps from first to last may have been computed.
// A lone step is taken for a day, which may have 25 hours.
func (g *stepGrid) around(first, last int64) (from, to int64) {
	reach := max(cmp.Or(g.step, calendar.Day*25/24-1), g.calendarReach())
	return max(first-reach, series.MinTime), min(last+reach, series.MaxTime)
}

// isBetween reports whether t lies between steps, given a series' times and the place among them at which t is missing.
func (g *stepGrid) isBetween(t int64, times []int64, at int) bool {
	isOnGrid, reach := t == g.first || g.step != 0 && (t-g.first)%g.step == 0, g.calendarReach()
	return !isOnGrid || at > 0 && t-times[at-1] < reach || at < len(times) && times[at]-t < reach
}
