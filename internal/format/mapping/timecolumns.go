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
	periodNames = "period settlement_period settlementperiod trading_period tradingperiod " +
		"interval slot position ptu isp"
)

// timeColumns are the columns that together give a row's time. Absent ones are nil.
type timeColumns struct {
	// Either main or the other three are set.
	main, year, month, day *column
	// clock holds a time of day, an hour or the number of a period.
	clock, minute, second *column
	// zone holds an offset or an abbreviation.
	zone *column
	// packedClock says that 30 means 00:30, as it does beside 2330.
	packedClock bool
	// namedOffset is how far ahead of UTC a column's name says that the times are, as in time_utc.
	namedOffset *int64
}

// inNamedZone turns a time that names no zone into an instant, if a column's name gives the zone.
func (t *timeColumns) inNamedZone(local cell.Time) cell.Time {
	if t.namedOffset == nil || !local.Local || local.Abbreviation != "" {
		return local
	}
	return cell.Time{Millis: local.Millis - *t.namedOffset}
}

func (t *timeColumns) all() []*column {
	all := []*column{t.main, t.year, t.month, t.day, t.clock, t.minute, t.second, t.zone}
	return slices.DeleteFunc(all, func(c *column) bool { return c == nil })
}

// holdsDays reports whether the times are whole days.
func (t *timeColumns) holdsDays() bool {
	return t.clock == nil && (t.main == nil || t.main.holdsDays())
}

func (p *plan) findTimes() error {
	t := &p.times
	given, err := p.takeGiven("--time-column", p.TimeColumns)
	switch {
	case err != nil:
		return err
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
	}
	if t.main != nil && t.main.content == clock && t.clock == nil { // the user named only the time of day
		t.clock = t.main
		if t.main, err = p.takeOne((*column).holdsTimes); t.main == nil {
			return cmp.Or(err, fmt.Errorf("the column %s has times of day, and none has dates", list(t.clock)))
		}
	}
	if t.holdsDays() {
		if err := p.findClock(); err != nil {
			return err
		}
	}
	for _, c := range t.all() {
		// Files that say UTC+1 often follow summer time all the same, so --tz overrules that.
		if offset, ok := c.offsetInName(); ok && (offset == 0 || p.Zone == nil) {
			t.namedOffset = &offset
		}
	}
	t.zone = p.take(func(c *column) bool {
		abbreviates := c.content == text && c.named("tz timezone time_zone") && cell.IsClock("0:00 "+c.sample[0])
		return c.content == offset || abbreviates || c.named("utc_offset tz_offset gmt_offset") && c.content != empty
	})
	return p.checkClock()
}

func (p *plan) findDate() (err error) {
	t := &p.times
	for _, name := range []string{table.Timestamp, "datetime", "time"} {
		t.main = p.take(func(c *column) bool {
			return strings.EqualFold(c.name, name) && (c.holdsTimes() && !c.holdsDays() || !p.has((*column).holdsTimes))
		})
		if t.main != nil {
			return nil
		}
	}
	// The date of a folder, or of a row's correction, is the time only for lack of another.
	candidate := func(c *column) bool { return c.holdsTimes() && !c.partition && !c.isAboutRecord() }
	if !p.has(candidate) {
		candidate = (*column).holdsTimes
	}
	for _, wanted := range []func(*column) bool{
		func(c *column) bool { return candidate(c) && !c.holdsDays() },
		func(c *column) bool { return candidate(c) && c.named("timestamp datetime time date") },
		candidate,
	} {
		if t.main, err = p.takeOne(wanted); err != nil {
			return err
		} else if t.main != nil {
			return p.checkRivals()
		}
	}
	t.year, t.month, t.day = p.take(named("year yr")), p.take(named("month mo")), p.take(named("day dy"))
	if t.year != nil && t.month != nil {
		return nil
	}
	if t.main = p.take(named("date")); t.main != nil && t.year == nil && t.month == nil && t.day == nil {
		return nil // its cells will say what is wrong with them
	}
	return fmt.Errorf("none of the columns %s holds dates in a known spelling; name the one with --time-column, "+
		"or if the file has no header, name its columns with --header", list(p.columns...))
}

// checkRivals asks if another column may as well be the time as the chosen one. It may if it tells more
// rows apart, or if it is a column of days that tells as many apart, and gives other days.
func (p *plan) checkRivals() error {
	main := p.times.main
	if main.isStart() || main.isUTC() || main.named("timestamp datetime time") && !main.holdsDays() {
		return nil
	}
	clocks := p.free(func(c *column) bool { return c.content == clock && !c.partition })
	withClock := func(c *column) []*column {
		if c.holdsDays() && len(clocks) > 0 {
			return []*column{c, clocks[0]}
		}
		return []*column{c}
	}
	for _, other := range p.free(func(c *column) bool { return c.holdsTimes() && !c.partition }) {
		if other.holdsDays() == main.holdsDays() && !other.isAboutRecord() {
			continue // takeOne has chosen between them by their names
		}
		more := newRowGroups(withClock(other)).times - newRowGroups(withClock(main)).times
		if more > 0 || more == 0 && other.holdsDays() && !other.isAboutRecord() && !sameDays(main, other) {
			return fmt.Errorf("the columns %s both hold times; name the one to use, as in %s or %s", list(other, main),
				flags("--time-column", withClock(other)...), flags("--time-column", withClock(main)...))
		}
	}
	return nil
}

// sameDays reports whether two columns give the same date in most rows, in some order of day and month.
func sameDays(a, b *column) bool {
	for _, order := range []string{cell.DayFirst, cell.MonthFirst} {
		day := func(c *column, row int) int64 {
			dialect := cell.Dialect{DateOrder: order}
			t, _ := (&cell.Parser{Told: dialect, Known: dialect}).Time(c.timeText(c.cells[row]))
			return t.Millis / cell.DayMillis // 0 for a cell that is no time, which its row will report
		}
		rows, same := min(len(a.cells), sampleCells), 0
		for row := range rows {
			if first := day(a, row); first != 0 && first == day(b, row) {
				same++
			}
		}
		if 2*same >= rows {
			return true
		}
	}
	return false
}

func (c *column) isStart() bool {
	return strings.Contains(c.word, "start") || c.mentions("from begin beginning von van fra")
}

func (c *column) isUTC() bool {
	offset, ok := c.offsetInName()
	return ok && offset == 0
}

func (p *plan) findClock() (err error) {
	t := &p.times
	// If the folders give a day that is not the table's, their hour is not the table's either.
	otherDay := p.has(func(c *column) bool { return c.partition && (c.holdsTimes() || c.named("day dd")) })
	fits := func(c *column) bool { return !c.partition || !otherDay }
	t.clock, err = p.takeOne(func(c *column) bool { return c.content == clock && fits(c) })
	if t.clock != nil || err != nil {
		return err
	}
	t.clock = p.take(func(c *column) bool {
		countsPeriods := c.named(periodNames) && c.content == integer && c.distinct() > 1
		return fits(c) && (c.content != empty && c.named(hourNames) || countsPeriods)
	})
	return nil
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
	found[0].taken = true
	return found[0], nil
}

// periodOf returns the minutes in a period, if a day of 24 or 25 hours has so many usual ones. Otherwise it returns 0.
func periodOf(count int) int {
	for _, minutes := range []int{60, 30, 15, 10, 5, 1} {
		if count*minutes == 24*60 || count*minutes == 25*60 {
			return minutes
		}
	}
	return 0
}

// checkClock works out what the numbers in the clock column count.
func (p *plan) checkClock() error {
	t := &p.times
	if t.clock == nil || t.clock.content != integer && t.clock.content != fraction || p.Period != 0 {
		return nil
	}
	_, greatest := t.clock.bounds()
	hasFourDigits := func(text string) bool { return len(text) == 4 }
	t.packedClock = greatest >= 100 && slices.ContainsFunc(t.clock.cells, hasFourDigits)
	if t.clock.named(periodNames) || greatest > 24 && !t.packedClock {
		return fmt.Errorf("the column %s seems to count the periods of each day from 1; "+
			"give their length, as in --period %dm", list(t.clock), cmp.Or(periodOf(greatest), 30))
	}
	if t.clock.content == integer && !t.packedClock {
		t.minute, t.second = p.take(named("minute min minutes")), p.take(named("second sec"))
	}
	return nil
}
