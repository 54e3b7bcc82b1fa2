package mapping

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// A bodyWatch judges the skipped rows that only the rest of the table can explain, whatever the flags say of titles.
//
//   - A row with numbers and without a sure caption must sum up its columns. Otherwise it has readings that lack their time.
//     Above the first reading, rows with a word in place of the time are a part of the title, and so may one row of ids be.
//   - A row with words for the columns of readings may be the header of a second table, as where files were joined.
//     No reading may follow it, unless the table's own header does so first. Neither may one follow an unknownCaption
//     whose numbers sum up nothing.
type bodyWatch struct {
	// above has the cells of the skipped rows above the first reading. A joined file repeats those, as it does its units.
	above   []string
	hasRows bool
	// top has the rows above the first reading that may have readings too.
	top []interruption
	// header is the row that no reading may follow.
	header *interruption
	// whole has a tally of each column's readings so far, and part of those since the last subtotal. endsPart says that one has just come.
	whole, part []tally
	endsPart    bool
}

// An interruption is a skipped row, or a repeat of the header.
type interruption struct {
	line int64
	// timedBefore is the line of the block's last row with a time above this one, or 0.
	timedBefore int64
	// tallies are those of the block's readings since its last interruption.
	tallies []tally

	isOwnHeader bool
	// cells has the texts in the columns of readings. numbers has their values, if any is a number.
	cells   string
	numbers []shownNumber
	caption caption
	// fault is the error if the row's place does not explain it. It is nil for a row that needs no explanation.
	fault error
}

func (at *interruption) errorIn(r *Reader) error {
	return fmt.Errorf("%s: %w", Place("", at.line, r.IsCSV()), at.fault)
}

func (m *mapper) interruptionAt(line int64) interruption {
	at := interruption{line: line, timedBefore: m.out.lastTimed, tallies: slices.Clone(m.out.tallies)}
	clear(m.out.tallies)
	return at
}

// noteSkipped is shown every skipped row.
func (m *mapper) noteSkipped(row int) {
	at := m.interruptionAt(m.batch.Lines[row])
	var cells []string
	for _, c := range m.values {
		cells = append(cells, m.text(c, row))
	}
	at.cells, at.caption = strings.Join(cells, "\n"), m.captionOf(row)
	numbers := filter(m.values, func(c *column) bool { return m.holdsReading(c, row) })
	names := filter(m.values, func(c *column) bool {
		text := m.text(c, row)
		return !m.isAbsent(text) && (!cell.IsNumber(text) || cell.IsNumber(c.header))
	})
	if numbers != nil {
		at.numbers = m.numbersIn(row)
	}
	switch {
	case numbers != nil && at.caption == sureCaption:
	case numbers != nil && (at.caption != unknownCaption || names == nil):
		at.fault = m.lostReading(numbers[0], row)
	case names != nil && m.batch.Faults[row] == nil:
		at.fault = fmt.Errorf("a second table may begin here, with %.40q in place of %s; if so, save it as a file of its own, "+
			"and if not, give that text to --absent", m.text(names[0], row), list(names[0]))
	}
	m.out.interruptions = append(m.out.interruptions, at)
}

func (m *mapper) numbersIn(row int) (numbers []shownNumber) {
	parser := m.parser // a skipped row teaches it nothing
	for _, c := range m.values {
		number, err := parser.Number(m.text(c, row))
		if err != nil && !cell.IsAmbiguity(err) || !m.holdsReading(c, row) {
			number = math.NaN()
		}
		numbers = append(numbers, newShownNumber(m.text(c, row), number))
	}
	return numbers
}

// noteHeaders notes the repeats of the header that stand above a line, and below the last one that it was given.
func (m *mapper) noteHeaders(line int64) {
	for ; len(m.headerLines) > 0 && m.headerLines[0] < line; m.headerLines = m.headerLines[1:] {
		at := m.interruptionAt(m.headerLines[0])
		at.isOwnHeader = true
		m.out.interruptions = append(m.out.interruptions, at)
	}
}

// add is shown a table's blocks in order. It returns a row that its place does not explain, or nil.
func (w *bodyWatch) add(samples *Samples) *interruption {
	if w.whole == nil {
		w.whole, w.part = make([]tally, len(samples.tallies)), make([]tally, len(samples.tallies))
	}
	for _, at := range samples.interruptions {
		w.hasRows = w.hasRows || at.timedBefore != 0
		w.count(at.tallies)
		mayBeReadings := at.numbers != nil && at.caption < unknownCaption
		switch {
		case w.header != nil && at.timedBefore > w.header.line:
			return w.header
		case at.isOwnHeader:
			w.header = nil
		case at.fault == nil:
		case !w.hasRows && mayBeReadings:
			if len(w.top) > 0 && at.caption == noCaption {
				return &w.top[0]
			}
			w.top, w.above = append(w.top, at), append(w.above, at.cells)
		case !w.hasRows:
			w.above = append(w.above, at.cells)
		case slices.ContainsFunc(w.above, func(cells string) bool { return strings.EqualFold(cells, at.cells) }):
		case at.numbers != nil && w.addsUp(at):
		case mayBeReadings:
			return &at
		case w.header == nil:
			w.header = &at
		}
		w.endsPart = w.endsPart || at.numbers != nil || at.isOwnHeader
	}
	w.count(samples.tallies)
	if w.hasRows = w.hasRows || samples.lastTimed != 0; w.header != nil && samples.lastTimed > w.header.line {
		return w.header
	}
	return nil
}

// end returns a row of numbers above the first reading that has neither the table's totals nor ids, or nil.
func (w *bodyWatch) end() *interruption {
	for _, at := range w.top {
		if !w.addsUp(at) && !w.hasIDs(at) {
			return &at
		}
	}
	return nil
}

// hasIDs reports whether a row has only positive whole numbers, in columns whose readings have fractions.
func (w *bodyWatch) hasIDs(at interruption) bool {
	for i, n := range at.numbers {
		if !math.IsNaN(n.value) && (n.value <= 0 || n.lastDigit != 1 || w.whole[i].count > 0 && !w.whole[i].hasFraction) {
			return false
		}
	}
	return at.caption == noCaption
}

func (w *bodyWatch) count(tallies []tally) {
	if w.endsPart && slices.ContainsFunc(tallies, func(t tally) bool { return t.count > 0 }) {
		w.endsPart = false
		clear(w.part)
	}
	for i, t := range tallies {
		w.whole[i].merge(t)
		w.part[i].merge(t)
	}
}

// addsUp reports whether each number of a row sums up all its column's readings, or those since the last such row. A steady
// reading is like its mean, so a statistic needs a caption that calls it one, or a sum of several readings beside it.
func (w *bodyWatch) addsUp(at interruption) bool {
	hasStatistic, mayHaveStatistic := false, at.caption == statisticCaption
	for i, n := range at.numbers {
		tallies := []tally{w.whole[i], w.part[i]}
		switch sum := slices.IndexFunc(tallies, n.isSumOf); {
		case math.IsNaN(n.value):
		case sum >= 0 && at.caption != statisticCaption:
			mayHaveStatistic = mayHaveStatistic || n.value != 0 && !n.isStatisticOf(tallies[sum]) && tallies[sum].count > 1
		case slices.ContainsFunc(tallies, n.isStatisticOf):
			hasStatistic = true
		default:
			return false
		}
	}
	return !hasStatistic || mayHaveStatistic
}
