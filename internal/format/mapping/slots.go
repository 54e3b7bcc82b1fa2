package mapping

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// A slot is the time of day that a column's name stands for.
type slot struct {
	clock cell.Time
	// period counts from 1. If it is set, it replaces the clock.
	period int
}

// findSlots recognises a table with a row for each day and a column for each time of day.
// Each column's name gives its time, wherever it stands.
func (p *plan) findSlots() error {
	if p.times.clock != nil || p.values != nil {
		return nil
	}
	var found []*family
	all := families(p.free(func(c *column) bool { return !c.renamed && !c.partition }))
	for _, f := range all {
		if f.holdsTimesOfDay(p.Period != 0) {
			found = append(found, f)
		}
	}
	if len(found) == 0 {
		return nil
	}
	// A few others, such as tariff1 and tariff2, are no second set.
	slices.SortStableFunc(found, func(a, b *family) int { return len(b.columns) - len(a.columns) })
	f := found[0]
	if !p.times.holdsDays() {
		if ok, err := p.takesInstantsForDates(f); !ok {
			return err
		}
	}
	if len(found) > 1 && 2*len(found[1].columns) > len(f.columns) {
		return fmt.Errorf("the columns like %s seem to be two sets of times of day; "+
			"leave one set out with --drop-label, or name columns with --value-column to make each a series",
			list(f.columns[0], found[1].columns[0]))
	}
	for _, c := range f.columns {
		c.taken = true
	}
	p.values = f.columns
	for _, other := range all {
		if f.isLettered(other) {
			if err := p.allowEmpty(other.columns[0]); err != nil {
				return err
			}
		}
	}
	switch clocks := f.timesOfDay(); {
	case f.clocks == nil && p.Period != 0:
		return p.numberPeriods(f, clocks)
	case clocks != nil:
		return p.placeClocks(clocks)
	case f.hasFractions():
		return fmt.Errorf("the columns %s seem to be times of day; write them like 00:30, "+
			"or name them with --value-column to make each a series", list(f.columns...))
	case !f.holdsHours():
		return fmt.Errorf("the columns %s seem to be the periods of each day; give their length, "+
			"as in --period %dm, or name them with --value-column to make each a series",
			list(f.columns...), dayMinutes/f.periodsInDay())
	}
	var hours []cell.Time
	for _, hour := range f.numbers {
		hours = append(hours, cell.Time{Millis: int64(hour) * hourMillis, Local: true})
	}
	p.namesHours = true
	return p.placeClocks(hours)
}

// allowEmpty leaves out the column of a repeated hour, and fails if it has readings.
func (p *plan) allowEmpty(c *column) error {
	advice := "give it the plain name of its hour, or leave it out with " + flags("--drop-label", c)
	if c.content != empty {
		return fmt.Errorf("the column %s seems to be a time of day too; %s", list(c), advice)
	}
	c.taken, p.unread = true, append(p.unread, c)
	p.guard(c, p.isAbsent, "and seems to be a time of day; "+advice)
	return nil
}

// numberPeriods takes names for the numbers of periods, counted from 0 or 1. The names may also be the periods'
// starts or ends, as minutes of the day, or like 0030, and then clocks has their times.
func (p *plan) numberPeriods(f *family, clocks []cell.Time) error {
	most, numbers := int(25*time.Hour/p.Period), slices.Clone(f.numbers)
	if clocks != nil {
		if err := p.placeClocks(clocks); err != nil {
			return err
		}
		for i, s := range p.slots {
			numbers[i] = int(s.clock.Millis / minuteMillis)
		}
	}
	areMinutes := clocks != nil || slices.Max(numbers) > most
	first := 1
	if slices.Min(numbers) == 0 {
		first = 0
	}
	p.slots = nil
	for i, n := range numbers {
		rest := time.Duration(0)
		if since := time.Duration(n) * time.Minute; areMinutes {
			n, rest = int(since/p.Period), since%p.Period
		}
		if n += 1 - first; rest != 0 || n > most || clocks == nil && f.hasFractions() {
			return fmt.Errorf("the column %s is no period of %v in a day; write the columns' times like 00:30, "+
				"or name them with --value-column to make each a series", list(f.columns[i]), p.Period)
		}
		p.slots = append(p.slots, slot{period: n})
	}
	return nil
}

// placeClocks gives each column its time on the row's date, or on the next if the row runs past midnight.
func (p *plan) placeClocks(clocks []cell.Time) error {
	millis := make([]int64, len(clocks))
	for i, clock := range clocks {
		millis[i] = clock.Millis
	}
	nextDay, sure := len(clocks), true
	if p.DayStart == nil {
		nextDay, sure = p.findMidnight(millis)
	}
	if !sure && nextDay == len(clocks) {
		return p.askForDayStart(slices.Sorted(slices.Values(millis))[1])
	} else if !sure {
		return p.askForDayStart(millis[0])
	}
	if nextDay < len(clocks) {
		p.nextDay = nextDay
		p.notes = append(p.notes, fmt.Sprintf("a row runs past midnight, so the columns %s are on the next day; "+
			"--day-start 00:00 keeps them on the row's date", list(p.values[nextDay:]...)))
	}
	for i, clock := range clocks {
		if clock.Millis = p.inDay(clock.Millis); i >= nextDay {
			clock.Millis += cell.DayMillis
		}
		p.slots = append(p.slots, slot{clock: clock})
	}
	return nil
}

func (p *plan) askForDayStart(likely int64) error {
	return fmt.Errorf("the columns %s are not in the order of time, so some may belong to the next day; "+
		"add --day-start 00:00 if none does, or say when a row's day begins, as in --day-start %s",
		list(p.values...), time.UnixMilli(likely).UTC().Format("15:04"))
}

// A firstDate is the earliest date of some rows. It does for all of a table what hasOnFirstDate does for its first rows.
type firstDate struct {
	day   int64
	isSet bool
	// lacksNight says that one of its rows has the first reading, and none after midnight.
	lacksNight bool
}

func (d *firstDate) add(other firstDate) {
	if !d.isSet || other.isSet && other.day < d.day {
		*d = other
	} else if other.isSet && other.day == d.day {
		d.lacksNight = d.lacksNight || other.lacksNight
	}
}

func (m *mapper) noteFirstDate(day cell.Time, row int) {
	if first := m.out.firstDate; m.nextDay == 0 || first.isSet && day.Millis > first.day {
		return
	}
	hasReading := func(c *column) bool { return !m.isAbsent(m.text(c, row)) }
	m.out.firstDate.add(firstDate{day.Millis, true, hasReading(m.values[0]) && !slices.ContainsFunc(m.values[m.nextDay:], hasReading)})
}

// findMidnight returns the first of the columns that belong to the next day, or their number if none does.
func (p *plan) findMidnight(clocks []int64) (nextDay int, sure bool) {
	n := len(clocks)
	var drops []int
	steps := make(map[int64]bool)
	for i := 1; i < n; i++ {
		if clocks[i] <= clocks[i-1] {
			drops = append(drops, i)
		}
		steps[(clocks[i]-clocks[i-1]+cell.DayMillis)%cell.DayMillis] = true
	}
	if len(drops) == 1 && clocks[n-1] <= clocks[0] && clocks[0] < cell.DayMillis { // they go once round the clock
		at := drops[0]
		areRanges := strings.Contains(p.values[0].name, "-")
		// A pivot may fill the day from any start. Gas days and trading days begin in the morning, or in the evening.
		seesFirstDate := p.whole || slices.Contains(p.earliestRows(), 0)
		isEvening := clocks[0] >= 17*hourMillis && seesFirstDate && !p.hasOnFirstDate(at, areAlike)
		isUsualStart := clocks[0] <= 9*hourMillis || clocks[0] >= 22*hourMillis || isEvening
		fillsDay := steps[clocks[0]-clocks[n-1]]
		isDay := n > 2 && (len(steps) == 1 || areRanges) && (isUsualStart || !fillsDay)
		return at, (isDay || at == n-1 && clocks[at] == 0) && !p.hasOnFirstDate(at, p.areAbsent)
	}
	// In any other order, 00:00 may be the day's end, unless it stands where its start would.
	at := slices.Index(clocks, 0)
	falling := n > 2 && (len(drops) == n-1 || len(drops) == n-2 && at == 0)
	asText := slices.IsSortedFunc(p.values, func(a, b *column) int { return strings.Compare(a.name, b.name) })
	return n, at < 0 || len(drops) == 0 || falling && at == n-1 || !falling && (at == 0 || asText) && !p.IntervalEnd
}

// hasOnFirstDate recognises a pivot that has ordered its columns as it met them: they begin with the first reading,
// and so the earliest date has none in the columns after midnight. It reports whether those cells are of such a sort.
func (p *plan) hasOnFirstDate(midnight int, noReadings func(cells []string) bool) bool {
	for _, row := range p.earliestRows() {
		if p.isAbsent(p.values[0].cells[row]) {
			continue
		}
		var cells []string
		for _, c := range p.values[midnight:] {
			cells = append(cells, c.cells[row])
		}
		if noReadings(cells) {
			return true
		}
	}
	return false
}

// earliestRows returns those of the first rows that have the earliest date, in an order of day and month that reads the most.
func (p *plan) earliestRows() (rows []int) {
	mostDated := 0
	for _, order := range []string{cell.DayFirst, cell.MonthFirst} {
		var found []int
		dated, earliest := 0, int64(math.MaxInt64)
		for row := range p.values[0].cells {
			day, ok := p.times.dayOf(row, order)
			if !ok {
				continue
			}
			if dated++; day < earliest {
				found, earliest = nil, day
			}
			if day == earliest {
				found = append(found, row)
			}
		}
		if dated > mostDated {
			rows, mostDated = found, dated
		} else if dated == mostDated {
			rows = append(rows, found...)
		}
	}
	return rows
}

// dayOf returns a number that orders the dates of the first rows.
func (t *timeColumns) dayOf(row int, order string) (day int64, ok bool) {
	if t.main != nil {
		return t.main.day(row, order)
	}
	for _, c := range []*column{t.year, t.month, t.day} {
		if c == nil {
			continue
		}
		n, err := strconv.ParseFloat(c.cells[row], 64)
		if err != nil {
			return 0, false
		}
		day = 100*day + int64(n)
	}
	return day, true
}

func (p *plan) areAbsent(cells []string) bool {
	return !slices.ContainsFunc(cells, func(text string) bool { return !p.isAbsent(text) })
}

// areAlike recognises empty cells that were filled in, as with zeros.
func areAlike(cells []string) bool { return len(slices.Compact(cells)) == 1 }
