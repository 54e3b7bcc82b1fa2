package mapping

import (
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// mayCountPeriods reports whether c's name and the main column let c's numbers be hours or periods of local dates.
func (p *plan) mayCountPeriods(c *column) bool {
	main := p.times.main
	if c.named(hourNames + " " + periodNames) {
		return p.mayHoldLocalDates(main, true)
	}
	isNameless := !c.isIdentifier() && !c.isMeasured() && !c.mayNameDevices() && !c.named(loneNames+" store shop branch pump")
	return isNameless && c.content == integer && !main.holdsDays() && p.mayHoldLocalDates(main, main.namesDates())
}

// hasPeriods reports whether c has as many different numbers as periods must have under its name.
func (c *column) hasPeriods() bool {
	if c.named(periodNames) {
		return c.named(surePeriodNames) || c.distinct() >= manyRows
	}
	return c.named(hourNames) || c.spansDay()
}

// hasOnlyLongDays reports whether, under a name that says nothing, c would give 25 hours to several days, as 50 ids do.
func (p *plan) hasOnlyLongDays(c *column) bool {
	least, greatest := c.bounds()
	if count := greatest - least + 1; c.named(hourNames+" "+periodNames) || count*periodOf(count) != 25*60 {
		return false
	}
	days := make(map[string]bool)
	for row, text := range c.cells {
		if text == strconv.Itoa(greatest) {
			days[p.times.main.cells[row]] = true
		}
	}
	return len(days) > 1 && 2*len(days) > p.times.main.distinct()
}

// A watchedLabel may yet turn out to count periods: the first rows of a large fleet have only the day's first.
type watchedLabel struct {
	*column
	seen sync.Map // has the cells so far as keys
	// hasClock says that the times have proved whole.
	hasClock atomic.Bool
	question error
}

// watchLabels puts off the question about some guessed labels until the table's end, if the first rows may have no whole day.
func (p *plan) watchLabels(labels []*column) {
	if p.whole || p.times.main == nil || p.times.clock != nil || p.times.main.distinct() > 2 {
		return
	}
	for _, c := range labels {
		if c.content != integer || c.partition || c.distinct() == 1 || !p.mayCountPeriods(c) {
			continue
		}
		w := &watchedLabel{column: c, question: p.askAbout([]*column{c}, c)}
		p.watched = append(p.watched, w)
		first := p.times.main.instants()[0]
		p.guards = append(p.guards, func(m *mapper, row int) error {
			if w.hasClock.Load() {
				return nil
			} else if t, err := m.mainTime(row); err == nil && !isWholeDays(t.Millis-first.Millis) {
				w.hasClock.Store(true)
			}
			if _, ok := w.seen.Load(m.text(c, row)); !ok {
				w.seen.Store(strings.Clone(m.text(c, row)), nil)
			}
			return nil
		})
	}
}

// countsPeriods judges by all the table's cells.
func (w *watchedLabel) countsPeriods() bool {
	all := &column{word: w.word}
	for text := range w.seen.Range {
		all.cells = append(all.cells, text.(string))
	}
	return !w.hasClock.Load() && all.hasPeriods()
}
