package mapping

import (
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// A slot is the time of day that a column's name stands for.
type slot struct {
	clock cell.Time
	// period counts from 1. If it is set, it replaces the clock.
	period int
	pass   pass
}

// A pass says which is meant of the two times that the clocks show alike when they go back.
type pass int

const (
	anyPass pass = iota
	firstPass
	secondPass
)

// findSlots recognises a table with a row for each day and a column for each time of day.
// Each column's name gives its time, wherever it stands.
func (a *assigner) findSlots() error {
	if !a.times.mayTakeClock() {
		return nil
	} else if a.values != nil {
		return a.checkNamedSlot()
	}
	all := families(a.find(func(c *column) bool { return !c.renamed && !c.partition }))
	found := slices.DeleteFunc(slices.Clone(all), func(f *family) bool { return !f.mayHoldTimesOfDay(a.Period != 0) && !a.isNamedAsClocks(f) })
	if len(found) == 0 {
		return a.checkPartOfDay(all)
	}
	// A few others, such as tariff1 and tariff2, are no second set.
	slices.SortStableFunc(found, func(f, g *family) int { return len(g.columns) - len(f.columns) })
	f := found[0]
	if err := a.checkSlots(f, found[1:]); err != nil {
		return err
	}
	a.values, a.free = f.columns, without(a.free, f.columns...)
	for _, c := range a.find(f.hasMarked) {
		if err := a.allowEmpty(c); err != nil {
			return err
		}
	}
	if err := a.placeSlots(f); err != nil {
		return err
	}
	a.takeSecondPass()
	return nil
}

// takeSecondPass takes the columns that have the name of an earlier time of day, for the hour that repeats.
// A table that has those numbers its periods by the clock.
func (a *assigner) takeSecondPass() {
	count := len(a.slots)
	for i := range count {
		if twin := a.take(func(c *column) bool { return c.renamed && c.word == a.values[i].word }); twin != nil {
			second := a.slots[i]
			a.slots[i].pass, second.pass = firstPass, secondPass
			a.values, a.slots = append(a.values, twin), append(a.slots, second)
		}
	}
	for i, s := range a.slots {
		if len(a.slots) > count && s.period != 0 {
			a.slots[i] = slot{clock: cell.Time{Millis: int64(s.period-1) * a.Period.Milliseconds(), Local: true}, pass: s.pass}
			a.IntervalEnd = false // these are the periods' starts
		}
	}
}

func (a *assigner) placeSlots(f *family) error {
	clocks := f.timesOfDay()
	if f.clocks == nil && a.Period != 0 {
		return a.numberPeriods(f, clocks)
	} else if clocks == nil {
		for _, hour := range f.numbers {
			clocks = append(clocks, cell.Time{Millis: int64(hour) * hourMillis, Local: true})
		}
		a.note(hourNote)
	}
	return a.placeClocks(clocks)
}

// checkSlots asks unless the names of f, and the dates beside them, leave only one reading.
func (a *assigner) checkSlots(f *family, others []*family) error {
	const what = "the columns"
	q := &Question{Reason: fmt.Sprintf("the columns %s may be the times of day of one series, or a series each", list(f.columns...))}
	var dates []string
	if !a.holdsPlainDates() {
		dates = flagWords(timeFlag, a.times.main)
	}
	switch isPlain := a.Period != 0 || f.timesOfDay() != nil || f.holdsHours() || a.isNamedAsClocks(f) && f.givesTimesAlone(); {
	case len(others) > 0 && 2*len(others[0].columns) > len(f.columns):
		q.Reason = fmt.Sprintf("the columns like %s seem to be two sets of times of day", list(f.columns[0], others[0].columns[0]))
		q.Choices = []Choice{
			{"the first set as times of day", flagWords(dropFlag, others[0].columns...)},
			{"the second set as times of day", flagWords(dropFlag, f.columns...)},
		}
	case !isPlain && !f.mayHoldTimesOfDay(false):
		return fmt.Errorf("the names %s do not show their times of day; give --period, or %s", list(f.columns...), wholeDayAdvice)
	case !isPlain && f.hasFractions():
		q.Reason += "; times of day must be written like 00:30"
	case !isPlain:
		q.Choices = []Choice{periodChoice(what, len(f.columns), dates...)}
	case dates != nil:
		q.Choices = []Choice{{what + " as times of day, in the zone of --tz, on the dates of " + list(a.times.main), dates}}
	default:
		return nil
	}
	each := a.find(func(c *column) bool {
		return slices.Contains(f.columns, c) || c.holdsPlainReadings()
	})
	q.Choices = append(q.Choices, Choice{"a series each", flagWords(valueFlag, each...)})
	return q
}

// allowEmpty leaves out the column of a repeated hour, and fails if it has readings.
func (a *assigner) allowEmpty(c *column) error {
	advice := "give it the plain name of its hour, with the earlier of the two on the left, or leave it out with " + dropping(c)
	if c.content != empty {
		return fmt.Errorf("the column %s seems to be a time of day too; %s", list(c), advice)
	}
	a.free, a.unread = without(a.free, c), append(a.unread, c)
	a.guards = append(a.guards, guard{c, a.isAbsent, "unlike in the first rows, and seems to be a time of day; " + advice})
	return nil
}

// numberPeriods takes names for the numbers of periods, counted from 0 or 1. The names may also be the periods'
// starts or ends, as minutes of the day, or like 0030, and then clocks has their times.
func (a *assigner) numberPeriods(f *family, clocks []cell.Time) error {
	most, numbers := int(25*time.Hour/a.Period), slices.Clone(f.numbers)
	if clocks != nil {
		if err := a.placeClocks(clocks); err != nil {
			return err
		}
		for i, s := range a.slots {
			numbers[i] = int(s.clock.Millis / minuteMillis)
		}
	}
	areMinutes := clocks != nil || slices.Max(numbers) > most
	first := 1
	if slices.Min(numbers) == 0 {
		first = 0
	}
	a.slots = nil
	for i, n := range numbers {
		rest := time.Duration(0)
		if since := time.Duration(n) * time.Minute; areMinutes {
			n, rest = int(since/a.Period), since%a.Period
		}
		if n += 1 - first; rest != 0 || n > most || clocks == nil && f.hasFractions() {
			return fmt.Errorf("the column %s is no period of %v in a day; write the columns' times like 00:30, "+
				"or name them with --value-column to make each a series", list(f.columns[i]), a.Period)
		}
		a.slots, numbers[i] = append(a.slots, slot{period: n}), n-1+first
	}
	return a.checkFirstPeriod(f, numbers)
}

// placeClocks gives each column its time. It asks if their order suggests that a row runs past midnight.
func (a *assigner) placeClocks(clocks []cell.Time) error {
	drops := 0
	for i, clock := range clocks {
		if i > 0 && clock.Millis <= clocks[i-1].Millis {
			drops++
		}
		clock.Millis = a.inDay(clock.Millis)
		a.slots = append(a.slots, slot{clock: clock})
	}
	reason := fmt.Sprintf("the columns %s are not in the order of time, so some may belong to the next day", list(a.values...))
	switch first := clocks[0].Millis; {
	case a.DayStart != nil || drops == 0:
	case drops == 1 && clocks[len(clocks)-1].Millis <= first && first < cell.DayMillis: // they go once round the clock
		return AskForDayStart(reason, time.Duration(first)*time.Millisecond)
	case slices.ContainsFunc(clocks, func(clock cell.Time) bool { return clock.Millis == 0 }):
		return AskForDayStart(reason, time.Minute)
	}
	return nil
}

// AskForDayStart returns the error for times of day of which those before start may belong to the next date.
func AskForDayStart(reason string, start time.Duration) error {
	at := time.Time{}.Add(start).Format("15:04")
	return &Question{Reason: reason, Choices: []Choice{
		{"times before " + at + " on the next day", []string{dayStartFlag, at}},
		{"all times on their rows' dates", []string{dayStartFlag, "00:00"}},
	}}
}
