package mapping

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A content is a column's type: the one that its file states, or the one in which its first cells are spelt.
type content int

const (
	empty content = iota
	text
	code // digits that no reading has: after a leading zero, or more than a float holds
	integer
	fraction
	quantity // a number with a unit, such as $0.12 or 45%
	boolean
	offset // from UTC, such as +02:00
	clock
	date
	dateTime
	unreadable
)

// A column is one of a table's, with its name and its type.
type column struct {
	index int
	// name is made up, as column3, if the table has none.
	name      string
	word      name
	unnamed   bool
	renamed   bool // since another column has its name
	partition bool
	// given says that a flag names the column.
	given bool
	// holdsStates says that it is a label with the likes of CA or Texas.
	holdsStates bool

	content content
	// ranges says that the cells end like 08:00-09:00, where the second time is no offset.
	ranges bool
	// placeholder is set if its times of day follow a date that means nothing. It is what cutPlaceholder makes of that.
	placeholder int

	// cells are those of all the first rows, and sample some that are not absent.
	cells, sample []string
}

const (
	// sampleCells is how many cells show a column's content.
	sampleCells = 300
	// A float holds any whole number of floatDigits.
	floatDigits = 15
)

func newColumn(index int, header string, head []*table.Batch, namingRows int, o Options) *column {
	c := &column{index: index, name: header, word: nameOf(header), unnamed: header == ""}
	if c.unnamed {
		c.name = "column" + strconv.Itoa(index+1)
	} else if strings.EqualFold(header, metricName) {
		c.name = metricName
	}

	kind := table.Text
	for _, batch := range head {
		vector := &batch.Columns[index]
		kind = vector.Kind
		for row := range batch.Lines {
			if batch.Faults[row] == nil {
				c.cells = append(c.cells, vector.Text(row))
			}
		}
	}
	present := slices.DeleteFunc(slices.Clone(c.cells[namingRows:]), o.isAbsent)
	// The stride is prime, so that it does not meet the same hour of every day.
	for i := range min(len(present), sampleCells) {
		c.sample = append(c.sample, present[i*1_000_003%len(present)])
	}
	c.ranges = c.holdsRanges(o.namesAsTime(c) || c.word.isClock(), o)
	c.content = c.classify(kind)
	if (c.content == date || c.content == clock) && (c.namesID() || c.namesThing()) && !c.saysWhen() && !o.namesAsTime(c) {
		c.content = text // ids like 2104-01
	}
	return c
}

func (c *column) classify(kind table.Kind) content {
	if kind == table.Unreadable {
		return unreadable
	}
	var counts [unreadable]int
	for _, cellText := range c.sample {
		counts[contentOf(c.timeText(cellText))]++
	}
	// A few odd cells must not turn readings into labels: they will be errors instead.
	most := func(count int) bool { return 2*count >= len(c.sample) }
	switch isNumeric := most(counts[code] + counts[integer] + counts[fraction]); {
	case len(c.sample) == 0:
		return empty
	case kind == table.Float || isNumeric && (counts[fraction] > 0 || c.all(isNaN)):
		return fraction
	case isNumeric && counts[code] > 0:
		return code
	case most(counts[date]+counts[dateTime]) && counts[dateTime] > 0:
		return dateTime
	}
	for _, candidate := range []content{date, clock, integer, offset, quantity, boolean} {
		if most(counts[candidate]) {
			return candidate
		}
	}
	return text
}

type patterns struct{ offset, quantity, dayTime, timeRange, isoBreak, numberedWord, markedNumber *regexp.Regexp }

var spellings = sync.OnceValue(func() (s patterns) {
	s.offset = regexp.MustCompile(`^(UTC|GMT)?[-+]\d\d:\d\d$`)
	s.quantity = regexp.MustCompile(`^-?\p{Sc} ?-?[\d.,]+$|^-?\d+([.,]\d+ ?| )[\pL\p{Sc}°/²³]{1,5}$|^-?[\d.,]+ ?%$`)
	s.dayTime = regexp.MustCompile(`(?i)[T _](\d\d?:\d\d|\d\d?\.\d\d\b[^.]*$|\d{2}$|\d{6}Z?$)`)
	const clock = `(\d\d?:\d\d(?::\d\d)?|\d{4}|\d\d?)`
	s.timeRange = regexp.MustCompile(`(?:^|[ T_])` + clock + `-` + clock + `(?: ?\(?[A-Za-z]{1,5}\)?)?$`)
	s.isoBreak = regexp.MustCompile(`\d[Tt_]\d`)
	s.numberedWord = regexp.MustCompile(`^\pL{3,}\d$`) // such as TOA5, with which loggers begin a file
	s.markedNumber = regexp.MustCompile(`^\([\d.,]+\)$|^[<>~] ?[\d.,]+$|^[\d.,]+ ?[-*]$|^-?\d+[.,]\d+ ?\D{0,5}$`)
	return s
})

func contentOf(cellText string) content {
	switch isNumber := cell.IsNumber(cellText); {
	case isNaN(cellText): // programs write it for a missing id too
		return integer
	case isNumber && (strings.ContainsAny(cellText, ".,nN") || strings.ContainsAny(cellText[1:], "+-")):
		return fraction
	case isNumber && (len(cellText) > floatDigits || len(cellText) > 1 && cellText[0] == '0'):
		return code
	case isNumber:
		return integer
	case cell.IsClock(cellText):
		return clock
	case cell.IsTime(cellText) && spellings().dayTime.MatchString(cellText):
		return dateTime
	case cell.IsTime(cellText):
		return date
	case spellings().offset.MatchString(cellText):
		return offset
	case spellings().quantity.MatchString(cellText):
		return quantity
	case strings.EqualFold(cellText, "true") || strings.EqualFold(cellText, "false"):
		return boolean
	}
	return text
}

// namesID recognises names like meter_id, and namesThing those like "main meter".
func (c *column) namesID() bool {
	return c.word.isIDOf(things+" "+measuredThings+" "+parts) || c.word.is(seriesNames) && !c.isNumeric()
}

func (c *column) namesThing() bool { return c.word.endsIn(things + " " + measuredThings) }

func (c *column) namesKind() bool {
	return c.word.endsIn(kinds) || c.word.isIDOf(kinds) || c.word.is(idWords) && c.word != "code"
}

func (c *column) namesPlace() bool { return c.word.endsIn(places) || c.word.isIDOf(places) }

// namesDevice recognises a thing that is neither a place, nor only one side of a device.
func (c *column) namesDevice() bool {
	return (c.namesID() || c.namesThing()) && !c.namesPlace() && !c.word.is(sides)
}

func (c *column) namesMeter() bool { return c.namesDevice() && c.word.has(meters) }

// saysWhen reports whether the name is that of some time.
func (c *column) saysWhen() bool {
	return c.word.has(plainTimeWords) || c.word.isClock() || c.word.is(timeWords+" "+calendarNames+" "+periodNames) ||
		c.word.endsIn("at on since until "+startWords+" "+endWords)
}

// holdsStatuses reports whether the cells are words like "estimated".
func (c *column) holdsStatuses() bool {
	return c.content == text && c.all(func(text string) bool { return nameOf(text).is(statusWords) })
}

func (c *column) mayBeStatus() bool {
	return c.word.isStatus() && !c.namesID() && !c.namesThing() && !c.holdsStates || c.holdsStatuses()
}

func isNaN(text string) bool { return strings.EqualFold(text, "nan") }

func (c *column) isWhole() bool { return c.content == integer || c.content == code }

func (c *column) isNumeric() bool { return c.isWhole() || c.content == fraction }

func (c *column) holdsPlainReadings() bool {
	return c.content == fraction || c.isNumeric() && c.word.has(units)
}

// all reports whether every cell of the sample is of some sort.
func (c *column) all(is func(text string) bool) bool {
	return !slices.ContainsFunc(c.sample, func(text string) bool { return !is(text) })
}

// holdsWholeFloats recognises what pandas or a spreadsheet makes of ids that are at least so large: 100234.0 or 9.9E+17.
func (c *column) holdsWholeFloats(least float64) bool {
	return c.content == fraction && !c.all(isNaN) && c.all(func(text string) bool {
		number, err := new(cell.Parser).Number(text)
		return isNaN(text) || err == nil && number >= least && number == math.Floor(number) && !math.IsInf(number, 0)
	})
}

// numbersRows reports whether the cells are consecutive numbers, in any order. A row or two show that only from 0 or 1.
func (c *column) numbersRows() bool {
	least, greatest := c.bounds()
	distinct := c.distinct()
	return distinct == len(c.cells) && greatest-least+1 == distinct && (least == 0 || least == 1 || distinct > 2)
}

func (c *column) distinct() int { return len(slices.Compact(slices.Sorted(slices.Values(c.cells)))) }

// bounds returns the least and the greatest of the cells that are whole numbers.
func (c *column) bounds() (least, greatest int) {
	seen := false
	for _, text := range c.cells {
		if n, err := strconv.Atoi(strings.TrimSuffix(text, ".0")); err == nil && seen {
			least, greatest = min(least, n), max(greatest, n)
		} else if err == nil {
			least, greatest, seen = n, n, true
		}
	}
	return least, greatest
}

// sharesGapsWith reports whether other is empty wherever c is.
func (c *column) sharesGapsWith(other *column) bool {
	for row, text := range c.cells {
		if text == "" && other.cells[row] != "" {
			return false
		}
	}
	return true
}

// lookalikes returns two cells that differ only in case, accents' encoding or a final point, or nil.
func (c *column) lookalikes() []string {
	seen := make(map[string]string)
	for _, text := range c.sample {
		plain := strings.ToLower(strings.TrimSuffix(norm.NFKC.String(text), "."))
		if other, ok := seen[plain]; ok && other != text {
			return []string{other, text}
		}
		seen[plain] = text
	}
	return nil
}

func without(columns []*column, others ...*column) []*column {
	return slices.DeleteFunc(slices.Clone(columns), func(c *column) bool { return slices.Contains(others, c) })
}
