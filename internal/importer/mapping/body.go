package mapping

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// A bodyWatch judges the skipped rows that only the rest of the table can explain, whatever the flags say of titles.
// Above the first reading they are all a part of the title. Below it:
//
//   - A row with nothing but numbers must have the sums of its columns. Otherwise it has readings that lack their time.
//   - A row with words for the columns of readings may be the header of a second table, as where files were joined.
//     No reading may follow it, unless the table's own header does so first.
type bodyWatch struct {
	// above has the cells of the skipped rows above the first reading. A joined file repeats those, as it does its units.
	above   []string
	hasRows bool
	// header is the row that may be another table's.
	header *interruption
	// sums are those of each column of readings before the present block, and subtotaled those before the last interruption.
	sums, subtotaled []float64
}

// An interruption is a skipped row, or a repeat of the header.
type interruption struct {
	line int64
	// timedBefore is the line of the block's last row with a time above this one, or 0. sums are those of the block up to here.
	timedBefore int64
	sums        []float64

	isOwnHeader bool
	// cells has the texts in the columns of readings.
	cells string
	// totals is set if the row has nothing but numbers. It has NaN for each column without one.
	totals []float64
	// fault is the error if the row's place does not explain it. It is nil for a row that needs no explanation.
	fault error
}

func (m *mapper) interruptionAt(line int64) interruption {
	return interruption{line: line, timedBefore: m.out.lastTimed, sums: slices.Clone(m.out.sums)}
}

// noteSkipped is shown every skipped row.
func (m *mapper) noteSkipped(row int) {
	at := m.interruptionAt(m.batch.Lines[row])
	var cells []string
	for _, c := range m.values {
		cells = append(cells, m.text(c, row))
	}
	at.cells = strings.Join(cells, "\n")
	numbers := filter(m.values, func(c *column) bool { return m.holdsReading(c, row) })
	names := filter(m.values, func(c *column) bool {
		text := m.text(c, row)
		return !m.isAbsent(text) && (!cell.IsNumber(text) || cell.IsNumber(c.header))
	})
	saysTotal := slices.ContainsFunc(m.columns, func(c *column) bool { return totalWord.MatchString(m.text(c, row)) })
	switch {
	case saysTotal && numbers != nil:
	case numbers != nil && !m.isCaptioned(row):
		at.fault, at.totals = m.lostReading(numbers[0], row), m.numbersIn(row)
	case names != nil && m.batch.Faults[row] == nil:
		at.fault = fmt.Errorf("a second table may begin here, with %.40q in place of %s; if so, save it as a file of its own, "+
			"and if not, give that text to --absent", m.text(names[0], row), list(names[0]))
	}
	m.out.interruptions = append(m.out.interruptions, at)
}

func (m *mapper) numbersIn(row int) (numbers []float64) {
	parser := m.parser // a skipped row teaches it nothing
	for _, c := range m.values {
		number, err := parser.Number(m.text(c, row))
		if err != nil && !cell.IsAmbiguity(err) {
			number = math.NaN()
		}
		numbers = append(numbers, number)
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
	if w.sums == nil {
		w.sums, w.subtotaled = make([]float64, len(samples.sums)), make([]float64, len(samples.sums))
	}
	for _, at := range samples.interruptions {
		w.hasRows = w.hasRows || at.timedBefore != 0
		addTo(at.sums, w.sums)
		switch {
		case w.header != nil && at.timedBefore > w.header.line:
			return w.header
		case at.isOwnHeader:
			w.header = nil
		case at.fault == nil:
		case !w.hasRows:
			w.above = append(w.above, at.cells)
		case slices.ContainsFunc(w.above, func(cells string) bool { return strings.EqualFold(cells, at.cells) }):
		case at.totals != nil && !w.addsUp(at):
			return &at
		case at.totals == nil && w.header == nil:
			w.header = &at
		}
		if at.totals != nil || at.isOwnHeader {
			w.subtotaled = at.sums
		}
	}
	addTo(w.sums, samples.sums)
	if w.hasRows = w.hasRows || samples.lastTimed != 0; w.header != nil && samples.lastTimed > w.header.line {
		return w.header
	}
	return nil
}

// addsUp reports whether each number of a row is the sum of all its column's readings, or of those since the last such row.
func (w *bodyWatch) addsUp(at interruption) bool {
	for i, total := range at.totals {
		const rounding = 1e-3 // a sheet adds more digits than it shows
		isNear := func(sum float64) bool { return math.Abs(sum-total) <= rounding*math.Abs(total) }
		if !math.IsNaN(total) && !isNear(at.sums[i]) && !isNear(at.sums[i]-w.subtotaled[i]) {
			return false
		}
	}
	return true
}

func addTo(sums, more []float64) {
	for i := range sums {
		sums[i] += more[i]
	}
}
