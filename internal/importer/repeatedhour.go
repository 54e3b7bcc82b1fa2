package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/importer/mapping"
)

// A repeatedHour gathers one series' samples from the hour that the clocks show twice. Local
// times are first read as the earlier of the two passes, and settleHour moves those of the later one.
// Files may overlap, so each is settled by the order of its own rows.
type repeatedHour struct {
	samples []mapping.Sample
	// shift is how far the clocks go back, and end is when the second pass is over.
	shift, end int64
	// open has the files with rows in the hour, and with none after it yet.
	open map[int64]bool
	// before has the series' last sample before the hour in each file, but for the file of resolver.last.
	before map[int64]mapping.Sample
}

// endsBefore reports whether s says no more about the order of the hour's rows.
func (h *repeatedHour) endsBefore(s mapping.Sample) bool {
	return len(h.samples) > 0 && s.Time >= h.end && (len(h.open) == 0 || s.Time >= h.end+cell.DayMillis)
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
	if s.Repeated {
		h.open[fileOf(s.Line)] = true
	} else if s.Time >= h.end {
		delete(h.open, fileOf(s.Line))
	}
	h.samples = append(h.samples, s)
}

// settleHour passes on the gathered samples.
func (r *resolver) settleHour() error {
	samples := r.hour.samples
	rows, next := make(map[int64][]*mapping.Sample), make(map[int64]*mapping.Sample)
	for i, s := range samples {
		if file := fileOf(s.Line); s.Repeated {
			rows[file] = append(rows[file], &samples[i])
		} else if s.Time >= r.hour.end && next[file] == nil {
			next[file] = &samples[i]
		}
	}
	if r.out.Len() > 0 {
		r.hour.before[fileOf(r.last.Line)] = r.last
	}
	for _, file := range slices.Sorted(maps.Keys(rows)) {
		var previous *mapping.Sample
		if s, ok := r.hour.before[file]; ok {
			previous = &s
		}
		slices.SortStableFunc(rows[file], func(a, b *mapping.Sample) int { return cmp.Compare(a.Line, b.Line) })
		if err := r.settleRows(previous, rows[file], next[file]); err != nil {
			return err
		}
	}
	slices.SortFunc(samples, compareSamples)
	for _, s := range samples {
		if err := r.keep(s); err != nil {
			return err
		}
	}
	r.hour.samples = samples[:0]
	clear(r.hour.open)
	return nil
}

const offsetAdvice = "write those times with their offsets, as in 02:15:00+01:00"

var (
	byRows   = mapping.Choice{Meaning: "the rows are in the order in which they were recorded", Flags: []string{"--repeated-hour", mapping.ByRows}}
	unbroken = mapping.Choice{Meaning: "the rows follow each other as they were recorded, with none left out", Flags: []string{"--repeated-hour", mapping.Unbroken}}

	firstOrLast = []mapping.Choice{
		{Meaning: "a time's only row, or its upper one, is the earlier", Flags: []string{"--repeated-hour", mapping.First}},
		{Meaning: "it is the later", Flags: []string{"--repeated-hour", mapping.Last}},
	}
)

// settleRows moves those of one file's rows that belong to the second pass.
func (r *resolver) settleRows(previous *mapping.Sample, rows []*mapping.Sample, next *mapping.Sample) error {
	first := *rows[0]
	upper, lower := cutTwins(rows)
	second, ok := r.secondPass(previous, rows, next)
	isSplitByOrderAlone := ok && previous == nil && next == nil && lower == nil && second != nil
	hasReadings := slices.ContainsFunc(rows, func(s *mapping.Sample) bool { return !s.Absent })
	choice := r.Mapping.RepeatedHour
	isChosen := choice == mapping.First || choice == mapping.Last
	// Rows within the hour show their order by stepping back. The two rows of an hourly table cannot, and a sort may swap them.
	// Rows of one pass show it only by their neighbours, which in a correction may be any.
	isOnePass := ok && (second == nil || len(second) == len(rows)) && hasReadings
	mayBeSwapped := len(upper) == 1 && len(lower) == 1 && (upper[0].Absent != lower[0].Absent || upper[0].Value != lower[0].Value) && !isChosen
	if at := len(rows) - len(second); len(rows) > 2 && hasReadings && 0 < at && at < len(rows) && rows[at].Time == rows[at-1].Time {
		mayBeSwapped = true // a sorted sheet with gaps has only such a tie, and any of its other rows may be of either pass
	}
	local := time.UnixMilli(first.Time).In(r.Mapping.Zone).Format(time.DateTime)
	switch {
	case ok && mayBeSwapped && choice != mapping.ByRows && choice != mapping.Unbroken:
		return &mapping.Question{
			Reason: fmt.Sprintf("%s: the time %s happens twice in %v, where the clocks go back, and only the order of its two rows "+
				"says which is which; a sort in a spreadsheet may have swapped them", r.origins.place(first.Line), local, r.Mapping.Zone),
			Choices: []mapping.Choice{byRows},
			Hint:    "If they are not, " + offsetAdvice + ".",
		}
	case isOnePass && isChosen && (choice == mapping.Last) != (second != nil):
		return &mapping.Question{
			Reason: fmt.Sprintf("%s: the time %s happens twice in %v, and the rows around it suggest the other one than --repeated-hour %s",
				r.origins.place(first.Line), local, r.Mapping.Zone, choice),
			Choices: []mapping.Choice{unbroken},
			Hint:    "If they do not, " + offsetAdvice + ".",
		}
	case isOnePass && !isChosen && choice != mapping.Unbroken:
		return &mapping.Question{
			Reason: fmt.Sprintf("%s: the time %s happens twice in %v, where the clocks go back, and no row of %v steps back to show which is meant",
				r.origins.place(first.Line), local, r.Mapping.Zone, r.key),
			Choices: []mapping.Choice{unbroken},
			Hint:    "If they do not, as in a correction, " + offsetAdvice + ".",
		}
	case isSplitByOrderAlone && isChosen:
		return fmt.Errorf("%s: by their order, the rows of %v are from both passes of the hour that happens twice, "+
			"and by --repeated-hour from one; %s", r.origins.place(first.Line), r.key, offsetAdvice)
	case ok && !isOnePass, !hasReadings:
	case isChosen && r.Replace && r.Mapping.IsFeedsRepeatedHour && len(lower) < len(upper):
		return &mapping.Question{
			Reason: fmt.Sprintf("%s: the time %s happens twice in %v, and a correction of %v may have either row without the other",
				r.origins.place(first.Line), local, r.Mapping.Zone, r.key),
			Choices: firstOrLast,
			Hint:    "If neither holds for all of them, " + offsetAdvice + ".",
		}
	case ok:
	case choice == mapping.Last:
		second = upper
	case choice == mapping.First:
		second = lower
	default:
		return &mapping.Question{
			Reason: fmt.Sprintf("%s: the time %s happens twice in %v, where the clocks go back, "+
				"and the order of the rows of %v does not show which is meant", r.origins.place(first.Line), local, r.Mapping.Zone, r.key),
			Choices: firstOrLast,
			Hint:    "If neither holds for all of them, " + offsetAdvice + ".",
		}
	}
	for _, s := range second {
		s.Time += r.hour.shift
		s.Offset -= int16(r.hour.shift / time.Minute.Milliseconds())
	}
	return nil
}

// cutTwins returns the first row of each time, and the others.
func cutTwins(rows []*mapping.Sample) (upper, lower []*mapping.Sample) {
	seen := make(map[int64]bool)
	for _, s := range rows {
		if seen[s.Time] {
			lower = append(lower, s)
		} else {
			upper, seen[s.Time] = append(upper, s), true
		}
	}
	return upper, lower
}

// secondPass returns the rows that follow the clocks' step back, if their order shows it.
func (r *resolver) secondPass(previous *mapping.Sample, rows []*mapping.Sample, next *mapping.Sample) (_ []*mapping.Sample, ok bool) {
	if !r.sortOldestFirst(previous, rows, next) {
		return nil, false
	}
	var steps []int
	for i := 1; i < len(rows); i++ {
		if rows[i].Time <= rows[i-1].Time {
			steps = append(steps, i)
		}
	}
	switch {
	case len(steps) == 1:
		return rows[steps[0]:], true
	case len(steps) > 1: // a sort by local time keeps the order that two rows of one time had, which nothing shows
		return nil, false
	case next == nil: // the file ends before the step
		return nil, previous != nil && rows[0].Time-previous.Time <= r.hour.shift
	}
	return rows, previous == nil && next.Time-rows[len(rows)-1].Time <= 2*r.hour.shift // or it begins after the step
}

// sortOldestFirst reverses rows if their file has the newest first. It fails if the file is in neither order.
func (r *resolver) sortOldestFirst(previous *mapping.Sample, rows []*mapping.Sample, next *mapping.Sample) (ok bool) {
	from, to := rows[0].Line, rows[len(rows)-1].Line
	rising := (previous == nil || previous.Line <= from) && (next == nil || next.Line >= to)
	falling := (previous == nil || previous.Line >= to) && (next == nil || next.Line <= from)
	if rising && falling {
		order := 0 // one step goes against the others, where the clocks go back
		for i := 1; i < len(rows); i++ {
			order += cmp.Compare(rows[i-1].Time, rows[i].Time)
		}
		rising, falling = order < 0 || len(rows) == 1, order > 0
	}
	if !rising && falling {
		slices.Reverse(rows)
	}
	return rising || falling
}
