package upload

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/mapping"
)

// A repeatedHour gathers one series' samples in the hour that the clocks show twice. Local
// times are first read as the earlier of the two passes, and settleHour moves those of the later one.
type repeatedHour struct {
	samples []mapping.Sample
	// shift is how far the clocks go back, and end is when the second pass is over.
	shift, end int64
}

func (h *repeatedHour) add(s mapping.Sample, o *mapping.Options) {
	if len(h.samples) == 0 {
		first := time.UnixMilli(s.Time).In(o.Zone)
		if o.IntervalEnd { // then the first pass ends with the very instant of the change
			first = first.Add(-time.Millisecond)
		}
		_, change := first.ZoneBounds()
		_, before := first.Zone()
		_, after := change.Zone()
		h.shift = int64(before-after) * 1000
		h.end = change.UnixMilli() + h.shift
	}
	h.samples = append(h.samples, s)
}

// settleHour passes on the hour's samples. next is the series' first sample after it, or nil.
func (r *resolver) settleHour(next *mapping.Sample) error {
	var previous *mapping.Sample
	if r.out.Len() > 0 {
		previous = &r.last
	}
	// Each file is settled on its own, since files may overlap.
	samples := r.hour.samples
	slices.SortStableFunc(samples, func(a, b mapping.Sample) int { return cmp.Compare(a.Line, b.Line) })
	var rows []*mapping.Sample
	for i := range samples {
		if samples[i].Repeated {
			rows = append(rows, &samples[i])
		}
		if len(rows) > 0 && (i == len(samples)-1 || !sameFile(samples[i].Line, samples[i+1].Line)) {
			if err := r.settleRows(previous, rows, next); err != nil {
				return err
			}
			rows = nil
		}
	}
	slices.SortFunc(samples, compareSamples)
	for _, s := range samples {
		if err := r.keep(s); err != nil {
			return err
		}
	}
	r.hour.samples = samples[:0]
	return nil
}

// settleRows moves those of one file's rows that belong to the second pass.
func (r *resolver) settleRows(previous *mapping.Sample, rows []*mapping.Sample, next *mapping.Sample) error {
	first := *rows[0]
	if previous != nil && !sameFile(previous.Line, first.Line) {
		previous = nil
	}
	if next != nil && !sameFile(next.Line, first.Line) {
		next = nil
	}
	second, ok := secondPass(previous, rows, next, r.hour.shift)
	switch {
	case ok || !slices.ContainsFunc(rows, func(s *mapping.Sample) bool { return !s.Absent }):
	case r.RepeatedHour == Last:
		second = rows
	case r.RepeatedHour == First:
		second = nil
	default:
		local := time.UnixMilli(first.Time).In(r.Mapping.Zone).Format(time.DateTime)
		return fmt.Errorf("%s: the time %s happens twice in %v, where the clocks go back, "+
			"and the order of the rows of %v does not show which is meant; "+
			"say which with --repeated-hour first or --repeated-hour last",
			r.origins.place(first.Line), local, r.Mapping.Zone, r.key)
	}
	for _, s := range second {
		s.Time += r.hour.shift
		s.Offset -= int16(r.hour.shift / time.Minute.Milliseconds())
	}
	return nil
}

// secondPass returns the rows that follow the clocks' step back, if their order shows it.
func secondPass(
	previous *mapping.Sample, rows []*mapping.Sample, next *mapping.Sample, shift int64,
) (_ []*mapping.Sample, ok bool) {
	if !sortOldestFirst(previous, rows, next) {
		return nil, false
	}
	var steps []int
	var twins []*mapping.Sample
	for i := 1; i < len(rows); i++ {
		if rows[i].Time <= rows[i-1].Time {
			steps = append(steps, i)
		}
		if rows[i].Time == rows[i-1].Time && i%2 == 1 {
			twins = append(twins, rows[i])
		}
	}
	switch {
	case len(steps) == 1:
		return rows[steps[0]:], true
	case len(steps) > 1: // a table that is sorted by local time has each time twice in a row
		return twins, len(twins) == len(steps) && 2*len(twins) == len(rows)
	case next == nil: // the file ends before the step
		return nil, previous != nil && rows[0].Time-previous.Time <= shift
	}
	return rows, previous == nil && next.Time-rows[len(rows)-1].Time <= 2*shift // or it begins after the step
}

// sortOldestFirst reverses rows if their file has the newest first. It fails if the file is in neither order.
func sortOldestFirst(previous *mapping.Sample, rows []*mapping.Sample, next *mapping.Sample) (ok bool) {
	from, to := rows[0].Line, rows[len(rows)-1].Line
	rising := (previous == nil || previous.Line <= from) && (next == nil || next.Line >= to)
	falling := (previous == nil || previous.Line >= to) && (next == nil || next.Line <= from)
	if rising && falling {
		rising = rows[0].Time <= rows[len(rows)-1].Time
	}
	if !rising && falling {
		slices.Reverse(rows)
	}
	return rising || falling
}
