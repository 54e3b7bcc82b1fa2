package daily

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/selector"
)

// Every node keeps a Read's selectors, and every storage node runs them in the background.
const (
	maxSelectorBytes = 2 << 10
	maxCompiledBytes = 256 << 10
)

// A Read is what a job reads for one day.
type Read struct {
	Selectors []selector.Selector
	// Zone names the time zone of the days. It is empty for UTC.
	Zone string `json:",omitzero"`
	// Start and End are added to the day's start and end, in milliseconds. A look-back makes Start negative.
	Start, End int64 `json:",omitzero"`
}

// A Day is one of a time zone.
type Day struct {
	zone       string
	start, end int64 // both inclusive
}

// DayAround returns the day that has a time near its middle.
func DayAround(noon int64, zoneName string) (Day, error) {
	zone, err := calendar.Load(zoneName, "")
	if err != nil {
		return Day{}, err
	}
	if zone == nil {
		zoneName = ""
	}
	all := midnights(zone, noon-2*calendar.Day, noon+2*calendar.Day)
	i, _ := slices.BinarySearch(all, noon+1)
	return Day{zoneName, all[i-1], all[i] - 1}, nil
}

// Read returns the one that reads from start to end for this day, and whether it is within the limits.
func (d Day) Read(selectors []selector.Selector, start, end int64) (_ Read, ok bool) {
	r := Read{Selectors: selectors, Zone: d.zone, Start: start - d.start, End: end - d.end}
	return r, max(-r.Start, r.Start, -r.End, r.End) <= calendar.Day && isCheap(selectors)
}

func isCheap(selectors []selector.Selector) bool {
	bytes := len(selectors)
	for _, m := range slices.Concat(selectors...) {
		bytes += len(m.Name) + len(`="",`) + len(m.Value)
	}
	if held, err := selector.HeldBytes(selectors, maxCompiledBytes); err != nil || held > maxCompiledBytes || bytes > maxSelectorBytes {
		return false
	}
	filter, err := selector.Compile(selectors)
	return err == nil && !filter.Costly()
}

// AppendBorders appends the times from first to last at which the read of a day starts, or before which one ends.
// They follow the clocks of zone, which is r's, and nil for UTC.
func (r Read) AppendBorders(dst []int64, zone *calendar.Zone, first, last int64) []int64 {
	for _, offset := range []int64{r.Start, r.End} {
		for _, midnight := range midnights(zone, first-offset, last-offset) {
			dst = append(dst, midnight+offset)
		}
	}
	return dst
}

func midnights(zone *calendar.Zone, first, last int64) (all []int64) {
	for date := first/calendar.Day - 2; date <= last/calendar.Day+1; date++ { // no clock is a day from UTC
		midnight := date * calendar.Day
		if zone != nil {
			midnight = zone.Reaches(midnight)
		}
		if first <= midnight && midnight <= last {
			all = append(all, midnight)
		}
	}
	return all
}
