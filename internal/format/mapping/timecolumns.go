package mapping

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

const (
	minuteMillis = 60 * 1000
	hourMillis   = 60 * minuteMillis

	hourNames = "hour hr he hh hour_ending hourending hr_end hour_beginning hour_of_day stunde heure hora uur time " +
		"hourutc hour_utc utc_hour"
	// Of millisecondNames, only the sure ones cannot be those of a duration.
	sureMillisecondNames = "millisecond millitm"
	millisecondNames     = sureMillisecondNames + " milliseconds millis msec ms"
	// Of periodNames, only the sure ones cannot be those of a tariff, a month or a place.
	surePeriodNames = "settlement_period settlementperiod trading_period tradingperiod ptu isp"
	periodNames     = surePeriodNames + " period interval slot position"
)

// timeColumns are the columns that together give a row's time. Absent ones are nil.
type timeColumns struct {
	// Either main or the other three are set.
	main, year, month, day *column
	// clock holds a time of day, an hour or the number of a period.
	clock, minute, second, millisecond *column
	// isGiven says that the user has named main, and clock if there is one.
	isGiven bool
	// clockInDoubt says that clock may be something else, such as a duration.
	// zonedIsWhole says so only for the rows in which main has a zone.
	clockInDoubt, zonedIsWhole bool
	// half holds AM or PM, and zone an offset or an abbreviation.
	half, zone *column
	// zoneInDoubt says that only its cells make zone one. They may as well be delays.
	zoneInDoubt bool
	// zoneName holds names like Europe/Oslo, or numbers. It has another role too, and is only compared with Options.Zone.
	zoneName *column
	// hasTimeOfDay says that main is written with one.
	hasTimeOfDay bool
	// isUnix says that main holds Unix times.
	isUnix bool
	// packedClock says that 30 means 00:30, as it does beside 2330.
	packedClock bool
	// namedOffset is how far ahead of UTC a column's name says that the times are, as in time_utc.
	namedOffset *int64
	// namesZone is one of them whose name gives a zone that can't be read, as "Time (EST)" does.
	namesZone *column
}

func (t *timeColumns) all() []*column {
	all := []*column{t.main, t.year, t.month, t.day, t.clock, t.minute, t.second, t.millisecond, t.half, t.zone}
	return slices.DeleteFunc(all, func(c *column) bool { return c == nil })
}

// holdsDays reports whether the times are whole days.
func (t *timeColumns) holdsDays() bool {
	return t.clock == nil && (t.main == nil || t.main.holdsDays())
}

func (p *plan) findTimes() error {
	t := &p.times
	given, err := p.takeGiven("--time-column", p.TimeColumns)
	if at := slices.IndexFunc(given, (*column).holdsHalves); at >= 0 {
		t.half, given = given[at], without(given, given[at])
	}
	if at := slices.IndexFunc(given, func(c *column) bool { return c.content == offset }); at >= 0 {
		t.zone, given = given[at], without(given, given[at])
	}
	if at := slices.IndexFunc(given, (*column).mayHoldMilliseconds); at > 0 {
		t.millisecond, given = given[at], without(given, given[at])
	}
	switch {
	case err != nil:
		return err
	case len(given) > 2:
		return errTimeColumns
	case len(given) == 2 && given[1].holdsTimes():
		t.main, t.clock = given[1], given[0]
	case len(given) == 2:
		t.main, t.clock = given[0], given[1]
	case len(given) == 1:
		t.main = given[0]
	case p.allLabels != nil && p.has(func(c *column) bool { return c.name == table.Timestamp && c.content != clock }):
		t.main = p.take(called(table.Timestamp))
		return nil // the other columns of an export are labels, whatever they look like
	default:
		if err := p.findDate(); err != nil {
			return err
		}
		if err := p.checkPlaceholder(); err != nil {
			return err
		}
	}
	if t.main != nil && t.main.content == clock && t.clock == nil { // the user named only the time of day
		t.clock = t.main
		if t.main, err = p.takeOne((*column).holdsTimes); t.main == nil {
			return cmp.Or(err, fmt.Errorf("the column %s has times of day, and none has dates", list(t.clock)))
		} else if t.clock.placeholder != 0 {
			return fmt.Errorf("the column %s lies on a day that programs write for no date; add %s if that has its dates, or else %s",
				list(t.clock), flags("--time-column", t.main), flags("--drop-label", t.main))
		}
	}
	if t.main != nil {
		p.findCounters()
		p.guardRanges(t.main)
		t.hasTimeOfDay = !t.main.holdsDays() || t.main.holdsMidnights()
		t.isUnix = t.main.isNumeric() && p.Dialect.TimeUnit != cell.Excel && !slices.ContainsFunc(t.main.sample, cell.IsPackedDate)
	}
	if t.holdsDays() {
		if err := p.findClock(); err != nil {
			return err
		}
	}
	if t.millisecond == nil && !t.holdsDays() {
		t.millisecond = p.take(func(c *column) bool { return c.mayHoldMilliseconds() && c.named(sureMillisecondNames) })
	}
	t.isGiven = t.main != nil && p.givesTime(t.main) && (t.clock == nil || p.givesTime(t.clock))
	p.findZone()
	return cmp.Or(p.checkUnusedClock(), p.checkClock(), p.findHalf())
}

func (c *column) mayHoldMilliseconds() bool {
	if c.content != integer || !c.named(millisecondNames) {
		return false
	}
	least, greatest := c.bounds()
	return least >= 0 && greatest < 1000 && (greatest >= 100 || c.named(sureMillisecondNames))
}

func (c *column) isStart() bool {
	return strings.Contains(c.word, "start") || c.mentions("from begin beginning von van fra")
}

// takeOne takes the column that gives the time, among several like it: the one in UTC, and the start.
func (p *plan) takeOne(wanted func(*column) bool) (*column, error) {
	found := p.free(wanted)
	firstWord := func(c *column) string { return strings.Split(c.word, "_")[0] }
	for _, preferred := range []func(*column) bool{
		func(c *column) bool { return c.name == "_time" },
		func(c *column) bool { return !c.partition },
		// "To time" goes with "To date".
		func(c *column) bool { return p.times.main != nil && firstWord(c) == firstWord(p.times.main) },
		(*column).isStart,
		(*column).isUTC,
	} {
		if slices.ContainsFunc(found, preferred) {
			found = slices.DeleteFunc(found, func(c *column) bool { return !preferred(c) })
		}
	}
	if len(found) == 0 {
		return nil, nil
	}
	if slices.ContainsFunc(found, func(c *column) bool { return !slices.Equal(c.cells, found[0].cells) }) {
		return nil, fmt.Errorf("the columns %s all hold times; name the one to use, as in %s",
			list(found...), flags("--time-column", append(p.times.all(), found[0])...))
	}
	choice := flags("--time-column", append(p.times.all(), found[0])...)
	for _, twin := range found[1:] {
		p.guards = append(p.guards, func(m *mapper, row int) error {
			if m.text(twin, row) != m.text(found[0], row) {
				return fmt.Errorf("the columns %s hold different times, unlike in the first rows; "+
					"name the one to use, as in %s", list(found[0], twin), choice)
			}
			return nil
		})
	}
	found[0].taken = true
	return found[0], nil
}

// usualPeriods are in minutes.
func usualPeriods() []int { return []int{60, 30, 15, 10, 5, 1} }

// periodOf returns the minutes in a period, if a day of 24 or 25 hours has so many usual ones. Otherwise it returns 0.
func periodOf(count int) int {
	for _, minutes := range usualPeriods() {
		if count*minutes == 24*60 || count*minutes == 25*60 {
			return minutes
		}
	}
	return 0
}

// spansDay reports whether c's numbers run from 0 or 1 through as many periods as a day has.
func (c *column) spansDay() bool {
	least, greatest := c.bounds()
	return least <= 1 && periodOf(greatest-least+1) != 0
}

// checkClock works out what the numbers in the clock column count.
func (p *plan) checkClock() error {
	t := &p.times
	if t.clock == nil || t.clock.content != integer && t.clock.content != fraction || p.Period != 0 {
		return nil
	}
	_, greatest := t.clock.bounds()
	t.packedClock = greatest >= 100 && slices.ContainsFunc(t.clock.cells, hasFourDigits)
	if t.clock.named(periodNames) || greatest > 24 && !t.packedClock {
		return fmt.Errorf("the column %s seems to count the periods of each day from 1; "+
			"give their length, as in --period %dm", list(t.clock), cmp.Or(periodOf(greatest), 30))
	}
	if t.clock.content == integer && !t.packedClock {
		t.minute = p.take(named("minute min minutes mins minuten minutt minuto"))
		t.second = p.take(named("second sec seconds secs"))
	}
	if t.clock.content == fraction && t.clock.holdsDecimalHours() {
		return fmt.Errorf("the column %s seems to hold hours with a fraction, so 0.50 may be 00:30 or 00:50; "+
			"write its times with a colon", list(t.clock))
	}
	return nil
}

// holdsDecimalHours tells 0.50 for half past from 0.30, which some countries write for it.
func (c *column) holdsDecimalHours() bool {
	fraction := func(text string) string { return strings.TrimRight(text[strings.IndexAny(text+".", ".,"):], "0") }
	isWhole := func(text string) bool { return len(fraction(text)) < 2 }
	isQuarter := func(text string) bool { return isWhole(text) || isAmong("25 5 75", fraction(text)[1:]) }
	return !c.all(isWhole) && c.all(isQuarter)
}
