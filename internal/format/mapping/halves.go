package mapping

import (
	"fmt"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// halfOfDay returns "am" or "pm" for their spellings.
func halfOfDay(text string) string { return strings.ToLower(strings.ReplaceAll(text, ".", "")) }

func isHalfOfDay(text string) bool { return halfOfDay(text) == "am" || halfOfDay(text) == "pm" }

func (c *column) holdsHalves() bool { return c.content == text && c.all(isHalfOfDay) }

// findHalf takes a column of AM and PM for part of the time only if its name says so, or it has none.
// They also name shifts, countries and pollutants, so beside a clock of twelve hours it asks.
func (p *plan) findHalf() error {
	t := &p.times
	if t.half != nil && (t.holdsDays() || p.Period != 0) {
		return fmt.Errorf("the column %s has AM and PM, and none has times of day", list(t.half))
	} else if t.half != nil || t.holdsDays() || p.Period != 0 || p.allLabels != nil {
		return nil
	}
	for _, c := range p.free((*column).holdsHalves) {
		if c.unnamed || c.named("ampm am_pm pm_am meridiem meridian") {
			t.half, c.taken = c, true
			return nil
		} else if c.named("shift "+things+" "+seriesNames+" "+partNames+" "+loneNames) || !t.mayTakeHalf(c) {
			continue
		}
		advice := fmt.Sprintf("so it may be part of the time; if it is, add %s; if not, "+
			"add %s beside a --label-column for each other label, or %s",
			flags("--time-column", c), flags("--label-column", c), flags("--drop-label", c))
		first := halfOfDay(c.sample[0])
		isLikeFirst := func(text string) bool { return halfOfDay(text) == first || !isHalfOfDay(text) }
		if !c.all(isLikeFirst) {
			return fmt.Errorf("the column %s has AM and PM, %s", list(c), advice)
		}
		p.guard(c, isLikeFirst, advice)
	}
	return nil
}

// mayTakeHalf reports whether each of the first rows has a local time that lacks the AM or PM of c.
func (t *timeColumns) mayTakeHalf(c *column) bool {
	for row, half := range c.cells {
		var at cell.Time
		var err error
		if t.clock != nil {
			at, err = cell.Clock(t.clock.timeText(t.clock.cells[row]))
		} else if at, err = t.main.timeAt(row, cell.DayFirst); err != nil {
			at, err = t.main.timeAt(row, cell.MonthFirst)
		}
		hour := sinceMidnight(at.Millis) / hourMillis
		if err == nil && (!at.Local || hour > 12 || hour == 0 && halfOfDay(half) == "pm") {
			return false
		}
	}
	return true
}
