package mapping

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// mayNameDevices reports whether the name is one like inverter. It may as well be that of their readings:
// a battery may be its charge, and a room its temperature.
func (c *column) mayNameDevices() bool {
	return c.named(partNames+" "+seriesNames) && !c.named("signal quantity measurement")
}

// mayNumberDevices recognises, under a name like panel, the numbers of devices that never report at one time.
func (p *plan) mayNumberDevices(c *column, rows *rowGroups) bool {
	if !c.mayNameDevices() {
		return false
	}
	numbers := p.wholeNumbers(c)
	if numbers == nil {
		return false
	}
	present := &column{cells: slices.DeleteFunc(slices.Clone(numbers.cells), cell.IsAbsent)}
	least, greatest := present.bounds()
	isOneToN := least == 1 && greatest > 1 && greatest == present.distinct()
	isOffOrOn := least == 0 && greatest > 2 && present.distinct() == 2
	switch isDense := 3*len(present.cells) >= 2*len(c.cells); {
	case isOneToN && c.named("module panel rack"):
		return true
	case !isDense && !p.comesWithReadings(c):
		return false // a reading may come in every few rows
	case (!isDense || c.content == fraction) && !isOneToN && (isOffOrOn || p.hasFewTimesOfDay(numbers)):
		return false // floats and gaps speak for readings, and those of day and night take turns too
	}
	return rows.takeTurnsIn(numbers, p.times.all())
}

// isMissing reports whether a cell is absent or NaN, as those in the rows of an outage are.
func (p *plan) isMissing(text string) bool {
	return p.isAbsent(text) || strings.EqualFold(text, "nan")
}

func (c *column) hasNaN() bool {
	return c.isNumeric() && slices.ContainsFunc(c.cells, func(text string) bool { return strings.EqualFold(text, "nan") })
}

// wholeNumbers returns c with 1 for 1.0 and an empty cell for what is no number, or nil if a cell has a fraction.
func (p *plan) wholeNumbers(c *column) *column {
	numbers := &column{cells: make([]string, len(c.cells))}
	for row, text := range c.cells {
		number, err := (&cell.Parser{PreferPoint: true}).Number(text)
		if err != nil || p.isMissing(text) {
			continue
		} else if number != math.Floor(number) {
			return nil
		}
		numbers.cells[row] = strconv.FormatFloat(number, 'f', -1, 64)
	}
	return numbers
}

// comesWithReadings reports whether c has a cell in two thirds of the rows that some other column of numbers fills.
func (p *plan) comesWithReadings(c *column) bool {
	return slices.ContainsFunc(without(p.columns, c), func(other *column) bool {
		filled, both := 0, 0
		for row, text := range other.cells {
			if other.isNumeric() && !p.isMissing(text) {
				filled++
				if !p.isMissing(c.cells[row]) {
					both++
				}
			}
		}
		return both > 0 && 3*both >= 2*filled
	})
}

// hasFewTimesOfDay reports whether c's cells come at several times of day, and at most at a dozen.
func (p *plan) hasFewTimesOfDay(c *column) bool {
	if p.times.clock != nil || p.times.main == nil {
		return p.times.clock != nil && p.times.minute == nil && p.times.clock.distinct() <= 12
	}
	times := make(map[int64]bool)
	for row, text := range c.cells {
		if t, err := p.times.main.timeAt(row, cell.DayFirst); err == nil && text != "" {
			times[sinceMidnight(t.Written())] = true
		}
	}
	return len(times) > 1 && len(times) <= 12
}
