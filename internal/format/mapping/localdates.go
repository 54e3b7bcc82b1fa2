package mapping

import (
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// A local date may be saved as the instant of its midnight, which looks like a whole time.
// That matters only if other columns give times of day, so only then does import ask.

// instants returns the times of c's sample, or nil if some have no zone.
func (c *column) instants() (times []cell.Time) {
	for _, text := range c.sample {
		if t, err := c.parseTime(text, cell.DayFirst); err == nil && t.Local {
			return nil
		} else if err == nil {
			times = append(times, t)
		}
	}
	return times
}

// mayHoldLocalDates reports whether c's times are midnights, as they are written or by Options.Zone.
// If c is known for a column of dates, any zone will do in which they would be.
func (p *plan) mayHoldLocalDates(c *column, isDates bool) bool {
	times := c.instants()
	if len(times) == 0 {
		return false
	}
	first := sinceMidnight(times[0].Millis)
	return !slices.ContainsFunc(times, func(t cell.Time) bool {
		fitsSomeZone := t.Offset == 0 && first%(15*minuteMillis) == 0 && isWholeDays(t.Millis-first)
		return sinceMidnight(t.Written()) != 0 && !p.isMidnightInZone(t) && (!isDates || !fitsSomeZone)
	})
}

// isWholeDays reports whether two midnights may be so far apart. Summer time moves one by an hour either way.
func isWholeDays(millis int64) bool {
	shift := sinceMidnight(millis + hourMillis)
	return shift%hourMillis == 0 && shift <= 2*hourMillis
}

// isMidnightInZone reports whether an instant is midnight by Options.Zone, however it is written.
func (p *plan) isMidnightInZone(t cell.Time) bool {
	return !t.Local && p.Zone != nil && sinceMidnight(t.Millis+p.offsetAt(t)) == 0
}

func (c *column) namesDates() bool {
	return c.says("date day datum dato fecha") && !strings.Contains(c.word, "time")
}

// mayCompleteDates reports whether c may be the time of day that the main column's instants lack.
// It is not if it repeats their own, or is midnight. An hour may also be the one that they lie in, by its start or its end.
func (p *plan) mayCompleteDates(c *column) bool {
	main := p.times.main
	if p.times.isGiven || main.named(timeNames) || !p.mayHoldLocalDates(main, main.namesDates()) {
		return false
	}
	if c.isNumeric() && c.named(periodNames) {
		return c.distinct() > 1
	}
	for row, text := range c.cells {
		day, dayErr := main.timeAt(row, cell.DayFirst)
		if c.isNumeric() {
			text = strings.TrimSuffix(text, ".0")
		}
		at, err := cell.Clock(c.timeText(text))
		repeats := func(own int64) bool {
			ahead := at.Written() - own
			return ahead == 0 || c.isNumeric() && -hourMillis < ahead && ahead <= hourMillis
		}
		own := []int64{0, sinceMidnight(day.Written()), sinceMidnight(day.Millis + p.offsetAt(day))}
		if dayErr == nil && err == nil && !slices.ContainsFunc(own, repeats) {
			return true
		}
	}
	return false
}

// takesInstantsForDates reports whether f's times of day count from the main column, although that holds whole times.
// They do if the user has named it, and the zone whose midnights it holds.
func (p *plan) takesInstantsForDates(f *family) (bool, error) {
	main := p.times.main
	isTimes := f.timesOfDay() != nil
	mayBeDevices := !isTimes && !f.holdsHours() && p.Period == 0 && len(f.columns) <= 25 // as power1 to power24 are
	if mayBeDevices || !p.mayHoldLocalDates(main, isTimes || main.namesDates()) {
		return false, nil
	}
	if p.times.isGiven && !slices.ContainsFunc(main.instants(), func(t cell.Time) bool { return !p.isMidnightInZone(t) }) {
		return true, nil
	}
	return false, fmt.Errorf("the columns %s seem to be times of day; if %s has just their dates, give %s and with --tz "+
		"the zone in which those are midnights, or else name the columns with --value-column to make each a series",
		list(f.columns...), list(main), flags("--time-column", main))
}
