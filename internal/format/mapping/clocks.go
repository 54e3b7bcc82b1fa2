package mapping

import (
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// holdsStampedMidnights reports whether the cells are midnights with an offset, a long fraction or AM. Those are whole
// times, unless a column beside them is plainly their time of day. Plainer midnights count as dates.
func (c *column) holdsStampedMidnights() bool {
	return c.content == date && slices.ContainsFunc(c.sample, func(text string) bool {
		plain := strings.TrimSuffix(strings.TrimSuffix(text, "Z"), ".000")
		return spellings().midnight.MatchString(text) &&
			!strings.HasSuffix(plain, "00:00:00") && !strings.HasSuffix(plain, " 00:00") && !strings.HasSuffix(plain, " 0:00")
	})
}

// findClock looks for the time of day that goes with the dates. Unless that is sure, the column may move no row.
func (p *plan) findClock() (err error) {
	t := &p.times
	isGiven := t.main != nil && p.givesTime(t.main)
	isStamped := t.main != nil && t.main.holdsStampedMidnights() && p.Period == 0
	if isStamped && (isGiven || t.main.named(timeNames)) {
		return nil
	}
	// If the folders give a day that is not the table's, their hour is not the table's either.
	otherDay := p.has(func(c *column) bool { return c.partition && (c.holdsTimes() || c.named("day dd")) })
	fits := func(c *column) bool { return (!c.partition || !otherDay) && (!isStamped || c.namesClock()) }
	if t.clock, err = p.takeOne(func(c *column) bool { return c.content == clock && fits(c) }); err != nil {
		return err
	} else if t.clock != nil {
		p.guardRanges(t.clock)
	} else {
		t.clock = p.take(func(c *column) bool {
			countsPeriods := c.named(periodNames) && c.content == integer && c.distinct() > 1
			return fits(c) && (c.content != empty && c.named(hourNames) || countsPeriods)
		})
	}
	if t.clock == nil || p.Period != 0 {
		return nil
	}
	isNeeded := p.needsClock(t.clock)
	t.clockInDoubt = isGiven || !isNeeded && !t.clock.namesClock() && !t.clock.unnamed && !t.clock.named(periodNames)
	t.zonedIsWhole = isStamped || !isNeeded && t.main != nil && t.main.named(timeNames)
	return nil
}

// givesTime reports whether the user has named c as a part of the time.
func (p *plan) givesTime(c *column) bool {
	return slices.ContainsFunc(p.TimeColumns, func(name string) bool { return called(strings.TrimSpace(name))(c) })
}

// needsClock reports whether only the clock tells a quarter of the first rows apart.
// A day's peak_time or runtime does not, since such a table has one row a day for each meter.
func (p *plan) needsClock(clock *column) bool {
	keys := slices.Concat(p.labels, p.times.all(), []*column{clock}, p.free(func(c *column) bool {
		return c.content == text || c.content == integer && (c.isIdentifier() || c.named(hourNames+" "+periodNames))
	}))
	repeats := p.free(func(c *column) bool { return c.content == integer && !c.isMeasured() && 2*c.distinct() <= len(c.cells) })
	if clock.isNumeric() && !clock.taken {
		// Whole readings would stand in for the periods, and a clock that is a reading for the ids.
		repeats = neededBeside(without(keys, clock), union(repeats, []*column{clock}))
	}
	all := slices.Concat(keys, repeats)
	return 4*(countGroups(all...)-countGroups(without(all, clock)...)) >= len(clock.cells)
}

// neededBeside returns those of some columns that tell more rows apart than the keys do.
// Those with few values are tried first, as likelier to be ids.
func neededBeside(keys, columns []*column) (needed []*column) {
	rows := newRowGroups(keys)
	for _, c := range slices.SortedStableFunc(slices.Values(columns), func(a, b *column) int { return a.distinct() - b.distinct() }) {
		before := rows.groups
		if rows.split(c); rows.groups > before {
			needed = append(needed, c)
		}
	}
	return needed
}

// checkUnusedClock asks if the times looked whole, and yet a column of times of day, hours or periods may belong to them.
// Numbers may be labels or readings too, so the question about them waits until the other columns have their roles.
func (p *plan) checkUnusedClock() error {
	if p.times.main == nil || p.times.clock != nil {
		return nil
	}
	for _, c := range p.free(func(c *column) bool { return !c.partition }) {
		switch {
		case !p.mayBeClock(c):
		case c.isNumeric():
			p.unsureClocks = append(p.unsureClocks, c)
		default:
			return fmt.Errorf("%s may be the rows' times of day; if %s has just their dates, give %s and their zone with --tz, or else %s",
				list(c), list(p.times.main), flags("--time-column", p.times.main, c), flags("--drop-label", c))
		}
	}
	return nil
}

// mayBeClock reports whether c may say when in the day a row is. The less its name says so, the more its cells must.
func (p *plan) mayBeClock(c *column) bool {
	switch {
	case c.content == clock && c.namesClock():
		return p.needsClock(c) || p.mayCompleteDates(c)
	case c.content == clock:
		return p.mayHoldLocalDates(p.times.main, true) && p.needsClock(c)
	case !p.mayCountPeriods(c):
		return false
	case c.named(hourNames+" "+surePeriodNames) && p.mayCompleteDates(c):
		return true
	}
	return p.mayHoldLocalDates(p.times.main, true) && c.hasPeriods() && p.needsClock(c)
}

// joinClock puts a time of day on a day. One that only repeats the day's own time changes nothing.
func (m *mapper) joinClock(day, clock cell.Time) (_ cell.Time, err error) {
	if own := sinceMidnight(day.Written()); clock.Local && clock.Millis == own && !m.takesDateAlone(day) {
		day.Millis -= own
		return day.At(clock), nil
	}
	switch {
	case m.times.clockInDoubt, m.times.zonedIsWhole && !day.Local && clock.Local:
		return day, m.askAboutClock()
	case !clock.Local && day.Written()%cell.DayMillis == 0: // the clock's own offset counts
		day.Millis, day.Offset, day.Local = day.Written(), 0, true
	}
	day, err = m.startOfDay(day)
	return day.At(clock), err
}

// takesDateAlone reports whether the user has said that day is a date, and its times are those of Options.Zone.
// A warehouse writes a date as midnight in UTC, and an offset of midnight need not hold all day.
func (m *mapper) takesDateAlone(day cell.Time) bool {
	return !day.Local && m.times.isGiven && m.Zone != nil && (day.Offset == 0 || day.Offset == m.offsetAt(day))
}

// startOfDay returns the midnight from which a row's times of day count, or fails if day may be a whole time.
func (m *mapper) startOfDay(day cell.Time) (cell.Time, error) {
	t := &m.times
	next := cell.Time{Millis: day.Millis + cell.DayMillis}
	switch isMidnight := day.Written()%cell.DayMillis == 0; {
	case !isMidnight && day.Millis%cell.DayMillis != 0:
		return day, fmt.Errorf("both %s and %s have a time of day; %s leaves the second out",
			list(t.main), list(t.clock), flags("--drop-label", t.clock))
	case isMidnight && m.takesDateAlone(day):
		return cell.Time{Millis: day.Written(), Local: true}, nil
	case day.Local, t.isGiven, day.Millis%cell.DayMillis == 0 && m.offsetAt(day) == 0 && m.offsetAt(next) == 0:
		return day, nil
	case t.clock == nil:
		return day, fmt.Errorf("%s has midnight in another zone than --tz; %s takes its dates alone, and --tz UTC counts from that midnight",
			list(t.main), flags("--time-column", t.main))
	}
	return day, m.askAboutClock()
}

func (m *mapper) askAboutClock() error {
	main, clock := m.times.main, m.times.clock
	join := "rename it to time"
	if main != nil {
		join = "give " + flags("--time-column", main, clock)
	}
	err := fmt.Errorf("it is not clear whether %s is the row's time of day; %s if it is, or else %s",
		list(clock), join, flags("--drop-label", clock))
	if m.Zone == nil && m.lastTime.Offset != 0 {
		err = fmt.Errorf("%w; with the first, add --tz if the clocks ever change, since %s has only midnight's offset", err, list(main))
	}
	return err
}
