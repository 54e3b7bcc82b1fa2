package mapping

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A column is one of a table's, with its role.
type column struct {
	index int
	// header is what flags call the column. It is made up if the table has none, as column3, or has it twice, as kw.1.
	header string
	words  name
	// twinOf is set if an earlier column has the same header.
	twinOf     *column
	unnamed    bool
	folder     bool // it is a folder's name, as in site=north
	unreadable bool

	// role is empty for a column that has none. Its cells must then be empty.
	role Role
	// name is the name of the column's label or series.
	name string
	// stated says that the user has given the role. presumed says that it rests on no reserved name either,
	// so that the cells must bear it out: they must be numbers that change and are not all whole.
	stated, presumed bool

	// sample has some cells of the first rows that are not absent.
	sample []string
	// content is the usual type among the sample.
	content func() content

	// ranges says that the cells end like 08:00-09:00, where the second time is no offset.
	ranges bool
	// placeholder is set if its times of day follow a date that means nothing. It is what cutPlaceholder makes of that.
	placeholder int
}

// A head is the first rows of a table.
type head []*table.Batch

// each calls visit for the cells of a column, in the rows that have the right number of cells, until it returns false.
func (h head) each(c *column, visit func(text string, line int64) bool) {
	for _, batch := range h {
		for row, line := range batch.Lines {
			if batch.Faults[row] == nil && !visit(batch.Columns[c.index].Text(row), line) {
				return
			}
		}
	}
}

// lineOf returns the first line in which a column has some text.
func (h head) lineOf(c *column, wanted string) (found int64) {
	h.each(c, func(text string, line int64) bool {
		found = line
		return text != wanted
	})
	return found
}

func (h head) hasRows() bool {
	return slices.ContainsFunc(h, func(batch *table.Batch) bool { return len(batch.Lines) > 0 })
}

type rowInHead struct {
	batch *table.Batch
	row   int
}

// sampleRows picks some rows that have a number or a time, unlike a row of units.
func (h head) sampleRows(columns int) []rowInHead {
	const most = 300
	var rows []rowInHead
	for _, batch := range h {
		for row := range batch.Lines {
			if batch.Faults[row] == nil {
				rows = append(rows, rowInHead{batch, row})
			}
		}
	}
	var picked []rowInHead
	for i := range min(len(rows), most) {
		r := rows[i*1_000_003%len(rows)] // the stride is prime, so that it does not meet the same hour of every day
		if slices.ContainsFunc(r.batch.Columns[:columns], func(v table.Vector) bool {
			text := v.Text(r.row)
			return hasDigit(text) && (cell.IsNumber(text) || cell.IsTime(text))
		}) {
			picked = append(picked, r)
		}
	}
	return picked
}

// newColumns returns the columns of a table, without their roles.
func newColumns(schema table.Schema, first head, o Options) (columns []*column, _ error) {
	own := len(schema.Names) - schema.Partitions
	rows := first.sampleRows(own)
	for i, header := range schema.Names {
		if !utf8.ValidString(header) {
			return nil, askForEncoding("the header is not UTF-8")
		}
		c := &column{index: i, header: header, words: nameOf(header), unnamed: header == "", folder: i >= own}
		if c.unnamed {
			c.header = "column" + strconv.Itoa(i+1)
		}
		c.unreadable = len(first) > 0 && first[0].Columns[i].Kind == table.Unreadable
		for _, r := range rows {
			if text := r.batch.Columns[i].Text(r.row); !o.isAbsent(text) {
				c.sample = append(c.sample, text)
			}
		}
		c.content = sync.OnceValue(c.classify)
		columns = append(columns, c)
	}
	renameTwins(columns)
	return columns, nil
}

// renameTwins calls the second column of a name NAME.1, as pandas does.
func renameTwins(columns []*column) {
	taken, first, twins := make(map[string]bool), make(map[string]*column), make(map[string]int)
	for _, c := range columns {
		taken[c.header] = true
	}
	for _, c := range columns {
		header := c.header
		if c.twinOf = first[header]; c.twinOf == nil {
			first[header] = c
			continue
		}
		for taken[c.header] {
			twins[header]++
			c.header = fmt.Sprint(header, ".", twins[header])
		}
		taken[c.header] = true
	}
}

// A content is the type in which a cell is spelt.
type content int

const (
	empty content = iota
	text
	code // digits that no reading has: after a leading zero, or more than a float holds
	whole
	fraction
	half   // AM or PM
	offset // from UTC, such as +02:00
	clock
	date
	dateTime
	contents // their number
)

type patterns struct{ offset, dayTime, timeRange *regexp.Regexp }

var spellings = sync.OnceValue(func() (s patterns) {
	s.offset = regexp.MustCompile(`^(UTC|GMT)?[-+]\d\d:\d\d$`)
	s.dayTime = regexp.MustCompile(`(?i)[T _](\d\d?:\d\d|\d\d?\.\d\d\b[^.]*$|\d{2}$|\d{6}Z?$)`)
	const clock = `(\d\d?:\d\d(?::\d\d)?|\d{4}|\d\d?)`
	s.timeRange = regexp.MustCompile(`(?:^|[ T_])` + clock + `-` + clock + `(?: ?\(?[A-Za-z]{1,5}\)?)?$`)
	return s
})

func contentOf(cellText string) content {
	const floatDigits = 15 // a float holds any whole number of so many
	switch isNumber := cell.IsNumber(cellText); {
	case isNumber && (strings.ContainsAny(cellText, ".,nN") || strings.ContainsAny(cellText[1:], "+-")):
		return fraction
	case isNumber && (len(cellText) > floatDigits || len(cellText) > 1 && cellText[0] == '0'):
		return code
	case isNumber:
		return whole
	case cell.IsClock(cellText):
		return clock
	case cell.IsTime(cellText) && spellings().dayTime.MatchString(cellText):
		return dateTime
	case cell.IsTime(cellText):
		return date
	case spellings().offset.MatchString(cellText):
		return offset
	case halfOfDay(cellText) == "am" || halfOfDay(cellText) == "pm":
		return half
	}
	return text
}

// halfOfDay returns "am" or "pm" for their spellings.
func halfOfDay(text string) string { return strings.ToLower(strings.ReplaceAll(text, ".", "")) }

// classify goes by half of the sample, so that an odd cell is refused by its own line.
func (c *column) classify() content {
	var counts [contents]int
	for _, cellText := range c.sample {
		if isSpeltAsRange(cellText) && !cell.IsTime(cellText) && (strings.Contains(cellText, ":") || cell.IsTime(rangeStart(cellText))) {
			cellText = rangeStart(cellText)
		}
		counts[contentOf(cellText)]++
	}
	most := func(count int) bool { return 2*count >= len(c.sample) }
	switch isNumeric := most(counts[code] + counts[whole] + counts[fraction]); {
	case len(c.sample) == 0:
		return empty
	case isNumeric && counts[fraction] > 0:
		return fraction
	case isNumeric && counts[code] > 0:
		return code
	case most(counts[date]+counts[dateTime]) && counts[dateTime] > 0:
		return dateTime
	}
	for _, candidate := range []content{date, clock, whole, offset, half} {
		if most(counts[candidate]) {
			return candidate
		}
	}
	return text
}

func (c *column) holdsReadings() bool { return c.role == Reading || c.role == Clock }

func (c *column) isNumeric() bool { return c.isWhole() || c.content() == fraction }
func (c *column) isWhole() bool   { return c.content() == whole || c.content() == code }

// all reports whether every cell of the sample is of some sort.
func (c *column) all(is func(text string) bool) bool {
	return !slices.ContainsFunc(c.sample, func(text string) bool { return !is(text) })
}

// most reports whether at least half of the cells of the sample are of some sort.
func (c *column) most(is func(text string) bool) bool {
	count := 0
	for _, text := range c.sample {
		if is(text) {
			count++
		}
	}
	return count > 0 && 2*count >= len(c.sample)
}

// bounds returns the least and the greatest of the sample's whole numbers.
func (c *column) bounds() (least, greatest int) {
	seen := false
	for _, text := range c.sample {
		if n, err := wholeNumber(text); err == nil && seen {
			least, greatest = min(least, n), max(greatest, n)
		} else if err == nil {
			least, greatest, seen = n, n, true
		}
	}
	return least, greatest
}

// wholeNumber also reads 7.0, which pandas writes for 7 in a column with gaps.
func wholeNumber(text string) (int, error) { return strconv.Atoi(strings.TrimSuffix(text, ".0")) }

func filter(columns []*column, wanted func(*column) bool) (found []*column) {
	for _, c := range columns {
		if c != nil && wanted(c) {
			found = append(found, c)
		}
	}
	return found
}

// present leaves out the columns that are nil.
func present(columns ...*column) []*column {
	return filter(columns, func(*column) bool { return true })
}

// list names columns in a message.
func list(columns ...*column) string {
	const most = 12
	var names []string
	for _, c := range columns[:min(len(columns), most)] {
		names = append(names, fmt.Sprintf("%.60q", c.header))
	}
	if len(columns) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), len(columns)-most)
	}
	return strings.Join(names, ", ")
}
