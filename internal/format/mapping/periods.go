package mapping

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// mayCountPeriods reports whether c's name and numbers may be those of a day's hours or periods.
// A heart rate under hr, or a duration under time, is neither.
func (p *plan) mayCountPeriods(c *column) bool {
	if !c.isNumeric() || !c.named(hourNames+" "+periodNames) {
		return false
	}
	numbers := p.wholeNumbers(c)
	if numbers == nil {
		return c.named(hourNames) && (c.holdsDecimalHours() || c.all(isClock))
	}
	least, greatest := numbers.bounds()
	switch {
	case least < 0:
		return false
	case numbers.spansDay():
		return true
	case c.named(periodNames):
		return greatest <= mostPeriods
	}
	return greatest <= 25 || slices.ContainsFunc(c.cells, hasFourDigits) && c.all(isClock) // like 1430
}

// mostPeriods is how many periods of five minutes a long day has.
const mostPeriods = 25 * 12

func isClock(text string) bool {
	_, err := cell.Clock(text)
	return err == nil
}

func hasFourDigits(text string) bool { return len(text) == 4 }

// hasPeriods reports whether c has as many different numbers as periods must have under its name.
func (c *column) hasPeriods() bool {
	return c.named(hourNames+" "+surePeriodNames) || c.distinct() >= manyRows
}

// A watchedLabel may yet turn out to count periods: the first rows of a large fleet have only the day's first.
type watchedLabel struct {
	*column
	seen sync.Map // has the cells so far as keys
	// hasClock says that the times have proved whole.
	hasClock atomic.Bool
	question error
}

// watchLabels puts off the question about a label like period until the table's end, if the first rows may have no whole day.
func (p *plan) watchLabels(labels []*column) {
	if p.whole || p.times.main == nil || p.times.clock != nil || p.times.main.distinct() > 2 || !p.mayHoldLocalDates(p.times.main, true) {
		return
	}
	for _, c := range labels {
		if c.content != integer || c.partition || c.distinct() == 1 || !c.named("period interval") || !p.mayCountPeriods(c) {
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
