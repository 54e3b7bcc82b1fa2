package mapping

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// timeNames are the names that make a column the time, the first before the others.
const timeNames = table.Timestamp + " datetime time"

// holdsTimes reports whether the cells are dates, or numbers for times under a name that says so.
func (c *column) holdsTimes() bool {
	if c.isNumeric() {
		return !c.counts && cell.NamesTime(c.name) && isTimeNumber(c.sample[0]) && isTimeNumber(c.sample[len(c.sample)-1])
	}
	return c.content == date || c.content == dateTime
}

// isTimeNumber recognises Unix times, packed dates, and a spreadsheet's numbers for days.
func isTimeNumber(text string) bool { return isDayNumber(text) || cell.IsTime(text) }

// isDayNumber recognises a spreadsheet's numbers for the days of 1982 to 2064.
func isDayNumber(text string) bool {
	day, _ := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	return day > 30_000 && day < 60_000
}

// holdsDays reports whether the cells are dates without a time of day, or with none but midnight.
func (c *column) holdsDays() bool {
	return c.content == date || c.content == integer && len(c.sample[0]) <= len("20060102")
}

// holdsMidnights reports whether the cells are written with a time of day, and that is always midnight. They may
// be dates, or the first rows of a large table that is ordered by time.
func (c *column) holdsMidnights() bool {
	return c.content == date && slices.ContainsFunc(c.sample, spellings().midnight.MatchString)
}

// mayCount reports whether numbers that look like times may be readings, as those of lifetime_wh or run_time are.
func (c *column) mayCount() bool {
	name := strings.ReplaceAll(c.word, "update", "")
	saysWhen := slices.ContainsFunc([]string{"date", "datum", "fecha", "stamp", "epoch", "unix", "utc"},
		func(part string) bool { return strings.Contains(name, part) })
	return c.isNumeric() && c.holdsTimes() && !c.partition && !saysWhen && !c.named("time zeit t ts ds dt day") &&
		(!c.isAboutRecord() && !c.isAboutThing() || isDayNumber(c.sample[0]))
}

// findCounters marks the columns whose numbers would be times far from those of their rows.
func (p *plan) findCounters() {
	hasCalendar := p.has(named("year yr")) && p.has(named("month mo"))
	for _, c := range p.free((*column).mayCount) {
		likely, days := c.isMeasured() || isDayNumber(c.sample[0]) && p.Dialect.TimeUnit != cell.Excel, 400
		if likely {
			days = 1
		}
		var dates []*column
		for _, other := range p.columns {
			isTheTime := other == p.times.main || other.named(timeNames+" date")
			if other != c && other.holdsTimes() && (isTheTime || likely && !other.mayCount()) {
				dates = append(dates, other)
			}
		}
		isNear := func(other *column) bool { return withinDays(other, c, days) }
		c.counts = (len(dates) > 0 || likely && hasCalendar) && !slices.ContainsFunc(dates, isNear)
	}
}

func (p *plan) findDate() (err error) {
	t := &p.times
	p.findCounters()
	for name := range strings.FieldsSeq(timeNames) {
		t.main = p.take(func(c *column) bool {
			hasTimeOfDay := c.holdsTimes() && (!c.holdsDays() || c.holdsMidnights())
			isClock := c.content == clock && p.hasCalendar()
			return strings.EqualFold(c.name, name) && (hasTimeOfDay || !p.has((*column).holdsTimes) && !isClock)
		})
		if t.main != nil {
			return nil
		}
	}
	// The date of a folder, of a row's correction or of a meter's installation is the time only for lack of another.
	candidate := func(c *column) bool {
		return c.holdsTimes() && !c.partition && !c.isAboutRecord() && !p.datesThing(c)
	}
	if !p.has(candidate) {
		candidate = (*column).holdsTimes
	}
	timed := p.free(func(c *column) bool { return candidate(c) && (!c.holdsDays() || c.holdsStampedMidnights()) })
	for _, wanted := range []func(*column) bool{
		func(c *column) bool {
			return slices.Contains(timed, c) || candidate(c) && slices.ContainsFunc(timed, c.leads)
		},
		func(c *column) bool { return candidate(c) && c.named(timeNames+" date") },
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

// hasCalendar reports whether three columns give whole dates.
func (p *plan) hasCalendar() bool {
	return p.has(named("year yr")) && p.has(named("month mo")) && p.has(named("day dy"))
}

// datesThing reports whether c is named like install_date, and gives other days than another column does.
func (p *plan) datesThing(c *column) bool {
	return c.isAboutThing() && slices.ContainsFunc(p.columns, func(other *column) bool {
		return other.holdsTimes() && !withinDays(c, other, 0)
	})
}

// leads reports whether c is preferred to a column with times of day although it shows none itself: it is
// the start of the other's interval, or the same time in UTC, and moves in step with it.
func (c *column) leads(other *column) bool {
	const longestInterval = 31
	saysDate := strings.Contains(c.word, "date") && !strings.Contains(c.word, "time")
	preferred := c.isStart() && !other.isStart() || c.isUTC() && !other.isUTC() && c.holdsMidnights() && !saysDate
	if !preferred {
		return false
	}
	pairs := countGroups(c, other)
	return countGroups(c) == pairs && countGroups(other) == pairs && withinDays(c, other, longestInterval)
}

// checkRivals asks if another column may as well be the time as the chosen one. It may if it tells more rows
// apart, or if it is a column of days that tells as many apart, and gives other days. So may the time of
// a row's record, if the chosen column has just one time for each meter, and that is far from it.
func (p *plan) checkRivals() error {
	main := p.times.main
	if main.isStart() || main.isUTC() || main.named(timeNames) && !main.holdsDays() {
		return nil
	}
	clocks := p.free(func(c *column) bool {
		return (c.content == clock || c.named(hourNames)) && !c.partition && !c.holdsTimes()
	})
	withClock := func(c *column) []*column {
		if c.holdsDays() && len(clocks) > 0 {
			return []*column{c, clocks[0]}
		}
		return []*column{c}
	}
	names := p.free(func(c *column) bool { return c.content == text || c.isIdentifier() })
	isRival := func(c *column) bool { return c.holdsTimes() && !c.partition && !p.datesThing(c) }
	for _, other := range p.free(isRival) {
		if other.holdsDays() == main.holdsDays() && !other.isAboutRecord() {
			continue // takeOne has chosen between them by their names
		}
		choice := fmt.Sprintf("name the one to use, as in %s or %s",
			flags("--time-column", withClock(other)...), flags("--time-column", withClock(main)...))
		more := countGroups(withClock(other)...) - countGroups(withClock(main)...)
		// When a row was fetched may differ from meter to meter, and so tell apart only what their names do.
		isNear := withinDays(main, other, 62)
		suffices := more == 0 || (main.mayCount() || isNear) &&
			countGroups(slices.Concat(names, withClock(other))...) >= countGroups(slices.Concat(names, withClock(main))...)
		if more > 0 || suffices && other.holdsDays() && !other.isAboutRecord() && !withinDays(main, other, 0) ||
			other.isAboutRecord() && !isNear && !main.named("date") && main.goesWith(names) {
			return fmt.Errorf("the columns %s both hold times; %s", list(other, main), choice)
		}
		if other.holdsMidnights() && !other.isAboutRecord() {
			p.guard(other, func(text string) bool { return isMidnight(text) || !strings.Contains(text, ":") },
				fmt.Sprintf("so it may be the time as well as %s; %s", list(main), choice))
		}
	}
	return nil
}

// goesWith reports whether c has several cells, but only one for each set of cells of some labels.
func (c *column) goesWith(labels []*column) bool {
	return len(labels) > 0 && c.distinct() > 1 && countGroups(append(slices.Clip(labels), c)...) == countGroups(labels...)
}

// withinDays reports whether two columns' dates lie at most so far apart in most rows, in some order of day and month.
func withinDays(a, b *column, days int) bool {
	for _, order := range []string{cell.DayFirst, cell.MonthFirst} {
		rows, near := 0, 0
		for row := range a.cells {
			if rows == sampleCells {
				break
			} else if cell.IsAbsent(a.cells[row]) || cell.IsAbsent(b.cells[row]) {
				continue
			}
			rows++
			first, firstOK := a.day(row, order)
			second, secondOK := b.day(row, order)
			if firstOK && secondOK && max(first-second, second-first) <= int64(days) {
				near++
			}
		}
		if 2*near >= rows {
			return true
		}
	}
	return false
}

// day returns the date of one of the first rows, in days since 1970.
func (c *column) day(row int, order string) (_ int64, ok bool) {
	t, err := c.timeAt(row, order)
	return t.Millis / cell.DayMillis, err == nil
}

// timeAt reads one of the first rows, before the order of day and month is known.
func (c *column) timeAt(row int, order string) (cell.Time, error) {
	return c.parseTime(c.cells[row], order)
}

// rowOrder compares the first rows by c's times, in either order of day and month that reads them all, or else by its text.
func (c *column) rowOrder() func(a, b int) int {
	for _, order := range []string{cell.DayFirst, cell.MonthFirst} {
		var millis []int64
		for row := range c.cells {
			if t, err := c.timeAt(row, order); err == nil {
				millis = append(millis, t.Millis)
			}
		}
		if len(millis) == len(c.cells) {
			return func(a, b int) int { return cmp.Compare(millis[a], millis[b]) }
		}
	}
	return func(a, b int) int { return strings.Compare(c.cells[a], c.cells[b]) }
}

func (c *column) parseTime(text, order string) (cell.Time, error) {
	dialect := cell.Dialect{DateOrder: order}
	if isDayNumber(text) {
		dialect.TimeUnit = cell.Excel
	}
	return (&cell.Parser{Told: dialect, Known: dialect}).Time(c.timeText(text))
}
