package mapping

import (
	"slices"

	"kestrelgrid.example/sluice/internal/format/cell"
)

func (a *assigner) askForDate(found []*column) error {
	q := &Question{Reason: "it is not clear which column gives the time, among " + list(found...)}
	_, clocks := a.clocks()
	for _, c := range a.usableTimes(found) {
		columns := []*column{c}
		if c.holdsDays() && a.times.clock == nil && len(clocks) == 1 && clocks[0].word.isClock() {
			columns = append(columns, clocks[0])
		}
		flags := flagWords(timeFlag, columns...)
		if a.hasMonths() {
			flags = append(flags, flagWords(dropFlag, a.find(named(yearNames+" "+monthNames+" "+dayNames))...)...)
		}
		q.Choices = append(q.Choices, a.withSpelling(c, Choice{"times from " + list(columns...), flags})...)
	}
	if a.hasMonths() {
		calendar := "the year and month"
		if a.hasCalendar() {
			calendar = "the year, month and day"
		}
		q.Reason += " and " + calendar
		q.Choices = append(q.Choices, a.asCalendar("times from "+calendar)...)
	}
	return q
}

// asCalendar offers the year, month and day as the time. Other times are then left out, or they are ids like 2104-01.
func (a *assigner) asCalendar(meaning string) (choices []Choice) {
	times := a.find((*column).holdsTimes)
	ids := slices.DeleteFunc(slices.Clone(times), func(c *column) bool { return c.content != date })
	rest := without(a.free, slices.Concat(times, a.find((*column).holdsPlainReadings))...)
	if a.HasDuplicates || !slices.ContainsFunc(ids, func(c *column) bool { return c.changesWithin(rest) }) {
		choices = append(choices, Choice{meaning, flagWords(dropFlag, times...)})
	}
	if len(ids) > 0 {
		labels := flagWords(labelFlag, slices.Concat(rules{assigner: a}.identifying(nil), ids)...)
		choices = append(choices, Choice{meaning + "; " + list(ids...) + " as labels", append(labels, flagWords(dropFlag, without(times, ids...)...)...)})
	}
	return choices
}

// usableTimes leaves out the columns that, as the time, would give two readings to one series at once, or leave none.
// If all would, the user has to choose among duplicates too, and it returns them all.
func (a *assigner) usableTimes(found []*column) []*column {
	readings := a.find((*column).holdsPlainReadings)
	_, clocks := a.clocks()
	mayRepeat := a.HasDuplicates || a.SkipUntimed || len(clocks) > 0 || a.times.clock != nil
	usable := slices.DeleteFunc(slices.Clone(found), func(c *column) bool {
		key := a.find(func(other *column) bool {
			return other == c || other.content != dateTime && !slices.Contains(readings, other)
		})
		clashes := func(other *column) bool { return other.changesWithin(key) }
		return !slices.ContainsFunc(without(a.columns, c), func(other *column) bool { return other.isNumeric() && (other.word.has(units) || !other.mayBeOnlyID()) }) ||
			c.holdsDays() && !mayRepeat && slices.ContainsFunc(readings, clashes)
	})
	if len(usable) == 0 {
		return found
	}
	return usable
}

// withSpelling adds to a choice of times from c the flags that its cells need.
func (a *assigner) withSpelling(c *column, choice Choice) (choices []Choice) {
	offer := func(meaning string, dialect cell.Dialect, flags ...string) {
		if _, err := (&cell.Parser{Told: dialect, Known: dialect}).Time(c.timeText(c.sample[len(c.sample)/2])); err == nil || cell.IsAmbiguity(err) {
			choices = append(choices, Choice{choice.Meaning + meaning, slices.Concat(choice.Flags, flags)})
		}
	}
	if offer("", a.Dialect); choices != nil {
		return choices
	}
	offer(", as a spreadsheet's days", cell.Dialect{TimeUnit: cell.Excel}, "--time-unit", cell.Excel)
	for _, order := range []string{cell.DayFirst, cell.MonthFirst, cell.YearFirst} {
		offer(", in the order "+order, cell.Dialect{DateOrder: order}, "--date-order", order)
	}
	if choices == nil {
		return []Choice{choice}
	}
	return choices
}
