package importer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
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
	return len(h.samples) > 0 && s.Time > h.end && (len(h.open) == 0 || s.Time >= h.end+cell.DayMillis)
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
	if s.Kind == mapping.Repeated {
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
		if file := fileOf(s.Line); s.Kind == mapping.Repeated {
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
		if r.Mapping.IntervalEnd && r.Mapping.Period == 0 { // a period is read as its start
			previous, rows[file], next[file] = r.settleEdge(previous, rows[file], next[file])
		}
		if len(rows[file]) == 0 {
			continue
		}
		if err := r.settleRows(previous, rows[file], next[file]); err != nil {
			return r.withIntervalEnd(err, file)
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

// withIntervalEnd adds that choice to a question about a file that has two rows for the time from which the clocks go back.
func (r *resolver) withIntervalEnd(err error, file int64) error {
	ends := slices.DeleteFunc(slices.Clone(r.hour.samples), func(s mapping.Sample) bool { return s.Time != r.hour.end || fileOf(s.Line) != file })
	if q, ok := errors.AsType[*mapping.Question](err); ok && len(ends) > 1 && !r.Mapping.IntervalEnd {
		q.Choices = append([]mapping.Choice{intervalEnd}, q.Choices...)
	}
	return err
}

// settleEdge is for times that end their intervals. A table writes the instant at which the clocks go back from 03:00 to 02:00 as
// one of those two times. The other then happens only once, and its row is returned as a neighbour of the remaining ones.
func (r *resolver) settleEdge(previous *mapping.Sample, rows []*mapping.Sample, next *mapping.Sample) (*mapping.Sample, []*mapping.Sample, *mapping.Sample) {
	at := func(rows []*mapping.Sample, instant int64) []*mapping.Sample {
		return slices.DeleteFunc(slices.Clone(rows), func(s *mapping.Sample) bool { return s.Time != instant })
	}
	opening, closing := r.hour.end-2*r.hour.shift, r.hour.end-r.hour.shift
	ordered := slices.Clone(rows)
	stepsBackToOpening := len(at(rows, opening)) > 1 || r.sortOldestFirst(previous, ordered, next) && len(at(ordered[1:], opening)) > 0
	edge, neighbour := at(rows, opening), &previous
	if stepsBackToOpening && len(at(rows, closing)) < 2 {
		edge, neighbour = at(rows, closing), &next
		r.hour.moveToSecondPass(edge)
	}
	if len(edge) > 0 && !edge[0].Absent {
		*neighbour = edge[0]
	}
	return previous, slices.DeleteFunc(rows, func(s *mapping.Sample) bool { return slices.Contains(edge, s) }), next
}

func (h *repeatedHour) moveToSecondPass(rows []*mapping.Sample) {
	for _, s := range rows {
		s.Time += h.shift
		s.Offset -= int16(h.shift / time.Minute.Milliseconds())
	}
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
	at := len(rows) - len(second)
	stepsBack := hasReadings && 0 < at && at < len(rows)
	mayBeOnePass := stepsBack && choice != mapping.Unbroken && r.hour.mayBeOnePass(previous, rows, at, next)
	if len(rows) > 2 && stepsBack && rows[at].Time == rows[at-1].Time {
		mayBeSwapped = true // a sorted sheet with gaps has only such a tie, and any of its other rows may be of either pass
	}
	local := time.UnixMilli(first.Time).In(r.Mapping.Zone).Format(time.DateTime)
	switch {
	case mayBeOnePass && isChosen && r.Mapping.PicksDuplicates():
		if second = nil; choice == mapping.Last {
			second = rows
		}
	case mayBeOnePass && lower != nil:
		return r.askAboutStep(rows[at].Line, unbroken)
	case mayBeOnePass && choice != mapping.ByRows:
		return r.askAboutStep(rows[at].Line, byRows)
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
	r.hour.moveToSecondPass(second)
	return nil
}

// mayBeOnePass reports whether rows that step back at an index may only repeat each other, or be out of order: no
// time has two values, and as two passes they would have a step across the change that their neighbours do not have.
func (h *repeatedHour) mayBeOnePass(previous *mapping.Sample, rows []*mapping.Sample, at int, next *mapping.Sample) bool {
	values, usual := make(map[int64]uint64), int64(0)
	for i, s := range rows {
		if value, ok := values[s.Time]; ok && value != math.Float64bits(s.Value) {
			return false
		}
		if values[s.Time] = math.Float64bits(s.Value); i > 0 && i != at {
			usual = max(usual, s.Time-rows[i-1].Time)
		}
	}
	if usual == 0 { // there are only two rows
		usual = h.shift
		if previous != nil {
			usual = min(usual, rows[0].Time-previous.Time)
		}
		if next != nil {
			usual = min(usual, next.Time-rows[1].Time-h.shift)
		}
	}
	return 2*(rows[at].Time+h.shift-rows[at-1].Time) >= 3*usual // a logger's steps vary a little
}

// askAboutStep is for rows that mayBeOnePass. line is of the one that steps back.
func (r *resolver) askAboutStep(line int64, twoPasses mapping.Choice) error {
	q := &mapping.Question{
		Reason: fmt.Sprintf("%s: the rows of %v step back in the hour that happens twice in %v, but not as far as the clocks do, "+
			"so they may only be repeated or out of order", r.origins.place(line), r.key, r.Mapping.Zone),
		Choices: []mapping.Choice{{Meaning: "the clocks go back at that row", Flags: twoPasses.Flags}},
		Hint:    "If none holds for all series, " + offsetAdvice + ".",
	}
	for _, pass := range []string{mapping.First, mapping.Last} {
		q.Choices = append(q.Choices, mapping.Choice{
			Meaning: "the table has only the " + pass + " of the two hours, and any rows that repeat a time are duplicates",
			Flags:   []string{"--repeated-hour", pass, "--duplicates", mapping.First},
		})
	}
	return q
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
