package csv

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
)

const (
	delimiters = ",;\t|"
	// headLines is how many lines are searched for the header.
	headLines = 500
)

// A header is the line that names the columns.
type header struct {
	line      int // counted from 1, or 0 if the file has none
	bytes     int // up to the end of its line
	delimiter rune
	names     []string
	// known is the result of Options.KnownNames.
	known int
	// title has the lines above it.
	title []string
	// annotated says that InfluxDB's annotations precede it, and so may come again before its next table.
	annotated bool
}

// A HeaderError says that the file does not show which line is its header.
type HeaderError struct {
	reason string
	// Lines has the lines that may be the header. If the file has none, Names proposes names for the columns.
	Lines []int
	Names []string
}

func (e *HeaderError) Error() string { return e.reason }

// findHeader returns the line that the options name or recognise. Failing that, it takes the only line that has
// a name for each cell of the first row with a time. Where several lines fit, it returns a HeaderError.
func findHeader(head []byte, o Options) (header, error) {
	if len(bytes.TrimSpace(head)) == 0 {
		return header{}, errors.New("the file is empty")
	}
	s := splitBest(head, o)
	if err := otherFormat(head, len(s.dated) > 0 || len(s.named) > 0); err != nil {
		return header{}, err
	}
	switch {
	case o.Header != nil && o.HeaderLine == 0:
		return header{delimiter: s.lines[0].delimiter, names: o.Header, annotated: isAnnotation(s.lines[0].names)}, nil
	case o.HeaderLine > len(s.lines) || o.HeaderLine > 0 && blank(s.lines[o.HeaderLine-1].names):
		return header{}, fmt.Errorf("line %d, which is to be the header, is empty", o.HeaderLine)
	case o.HeaderLine > 0:
		h := s.withTitle(s.lines[o.HeaderLine-1])
		if o.Header != nil {
			h.names = o.Header
		}
		return h, nil
	}
	candidates, err := s.candidates()
	if err != nil {
		return header{}, err
	}
	h := candidates[0]
	if len(h.names) == 0 {
		return header{}, fmt.Errorf("the first %d lines are empty, and the header must be among them", headLines)
	}
	if len(candidates) > 1 {
		ambiguity := &HeaderError{reason: fmt.Sprintf("lines %d and %d may each be the header", h.line, candidates[1].line)}
		for _, candidate := range slices.Backward(candidates) {
			if !s.hasRowsAbove(candidate) {
				ambiguity.Lines = append(ambiguity.Lines, candidate.line)
			}
		}
		return header{}, ambiguity
	}
	// One row of facts may stand in a title. More may be a table, as may one that fits the header.
	if rows := slices.DeleteFunc(slices.Clone(s.lines[:h.line-1]), func(line header) bool { return !isTimedRow(line.names) }); len(rows) > 1 || len(rows) == 1 && h.fits(rows[0].names) {
		doubt := &HeaderError{reason: fmt.Sprintf("line %d has a time and a number, and so may be of another table than the header "+
			"in line %d; if so, save each table as a file of its own, and if not, give --header-line %[2]d", rows[0].line, h.line)}
		if !s.hasRowsAbove(h) {
			doubt.Lines = []int{h.line}
		}
		return header{}, doubt
	}
	return s.withTitle(h), nil
}

// A splitting is the first lines of a file, cut at one delimiter.
type splitting struct {
	lines []header
	// named has the lines that have known names, and dated those that look like the table's rows.
	named, dated []header
}

// splitBest picks the delimiter that shows a known header and rows with times, or else either, or else the most cells.
// Of two that show as many such rows, the comma loses, since it may be a part of "13.11.2026, 10:30" and of "41,5".
func splitBest(head []byte, o Options) (best splitting) {
	rank := func(s splitting) []int {
		withoutComma := 0
		if len(s.dated) > 0 && s.dated[0].delimiter != ',' {
			withoutComma = 1
		}
		return []int{min(len(s.named), len(s.dated), 1), min(len(s.named), 1), len(s.dated), withoutComma, widest(s.lines)}
	}
	for _, delimiter := range delimiters {
		s := splitting{lines: splitLines(head, delimiter)}
		s.dated = datedLines(s.lines)
		for _, h := range s.lines {
			if o.KnownNames == nil || o.Header != nil || len(h.names) < 2 || hasDate(h.names) {
				continue
			}
			if h.known = o.KnownNames(h.names); h.known > 0 {
				s.named = append(s.named, h)
			}
		}
		if best.lines == nil || slices.Compare(rank(s), rank(best)) > 0 {
			best = s
		}
	}
	return best
}

// candidates returns the different lines that may be the header, and at least one.
func (s splitting) candidates() (found []header, _ error) {
	add := func(h header) {
		if !slices.ContainsFunc(found, func(other header) bool { return slices.EqualFunc(h.names, other.names, strings.EqualFold) }) {
			found = append(found, h)
		}
	}
	// A known header below two rows of another begins a second table, which the reader of rows refuses.
	end := len(s.lines)
	for _, h := range s.named {
		if rows := s.rowsBelow(h); h.line <= end && len(rows) > 0 && h.fits(rows[0].names) {
			if add(h); len(rows) > 1 && h.fits(rows[1].names) {
				end = min(end, rows[1].line)
			}
		}
	}
	switch {
	case found != nil:
		most := slices.MaxFunc(found, func(a, b header) int { return a.known - b.known }).known
		return slices.DeleteFunc(found, func(h header) bool { return h.known < most }), nil
	case len(s.dated) == 0 && s.named != nil:
		return s.named[:1], nil
	case len(s.dated) == 0: // the mapping will find the times, or ask for them
		width := widest(s.lines)
		at := slices.IndexFunc(s.lines, func(h header) bool { return len(h.names) == width && (width < 2 || filled(h.names) > 1) })
		if at < 0 {
			at = slices.IndexFunc(s.lines, func(h header) bool { return len(h.names) > 0 })
		}
		return s.lines[max(at, 0):][:1], nil
	}
	row, nearest := s.dated[0], header{}
	for _, h := range s.lines[:row.line-1] {
		if filled(h.names) < min(2, len(row.names)-1) || len(h.names) < 2 || isAnnotation(h.names) || isData(h.names) {
			continue
		} else if nearest = h; h.fits(row.names) && !hasDate(h.names) {
			add(h)
		}
	}
	switch {
	case found != nil:
		return found, nil
	case s.named != nil && s.named[0].line < row.line:
		return s.named[:1], nil
	case nearest.line != 0:
		return []header{nearest}, nil
	}
	return nil, &HeaderError{reason: fmt.Sprintf("line %d is data, and no header precedes it; name its columns with --header", row.line), Names: exampleHeader(row.names)}
}

// rowsBelow returns the first two lines below h that have a time and a number.
func (s splitting) rowsBelow(h header) (rows []header) {
	for _, line := range s.lines[h.line:] {
		if len(rows) < 2 && isRow(line.names) {
			rows = append(rows, line)
		}
	}
	return rows
}

// hasRowsAbove reports whether taking h for the header would turn readings into a title: a line above it is spelt as
// its first row is, or several begin with a time, unlike lines of facts.
func (s splitting) hasRowsAbove(h header) bool {
	isAlike := func(a, b string) bool {
		return a == "" || b == "" || cell.IsNumber(a) == cell.IsNumber(b) && hasDate([]string{a}) == hasDate([]string{b}) &&
			strings.Count(a, ":") == strings.Count(b, ":")
	}
	below, beginWithTime := s.rowsBelow(h), 0
	for _, line := range s.lines[:h.line-1] {
		if !isTimedRow(line.names) {
			continue
		} else if cell.IsTime(line.names[0]) {
			beginWithTime++
		}
		if beginWithTime > 1 || len(below) > 0 && slices.EqualFunc(line.names, below[0].names, isAlike) {
			return true
		}
	}
	return false
}

// fits reports whether h has a name for each cell of a row but the first, which pandas leaves without one,
// and whether the row has a cell for each name.
func (h header) fits(row []string) bool {
	for i, text := range row[1:] {
		if text != "" && (i+1 >= len(h.names) || h.names[i+1] == "") {
			return false
		}
	}
	return !slices.ContainsFunc(h.names[min(len(row), len(h.names)):], isRequired)
}

// withTitle gives h the lines above it, but for those that only describe the file's format.
func (s splitting) withTitle(h header) header {
	for _, line := range s.lines[:h.line-1] {
		h.annotated = h.annotated || isAnnotation(line.names)
		text := strings.Join(slices.DeleteFunc(slices.Clone(line.names), func(text string) bool { return text == "" }), ", ")
		if text != "" && !isAnnotation(line.names) && !strings.HasPrefix(text, "sep=") {
			h.title = append(h.title, text)
		}
	}
	return h
}

func filled(cells []string) (count int) {
	for _, text := range cells {
		if text != "" {
			count++
		}
	}
	return count
}

// splitLines reads each of the first lines as if it were the header.
func splitLines(head []byte, delimiter rune) (lines []header) {
	h := header{delimiter: delimiter}
	for line := range bytes.Lines(head) {
		if h.line == headLines {
			break
		}
		h.line++
		h.bytes += len(line)
		cells := newCellReader(withoutMarks(line), delimiter)
		cells.LazyQuotes = true
		h.names, _ = cells.Read() // a line that can't be read has no names
		for i, name := range h.names {
			h.names[i] = clean(name)
		}
		lines = append(lines, h)
	}
	return lines
}

func newCellReader(text []byte, delimiter rune) *csv.Reader {
	cells := csv.NewReader(bytes.NewReader(text))
	cells.Comma, cells.TrimLeadingSpace, cells.FieldsPerRecord = delimiter, delimiter != '\t', -1
	return cells
}

func widest(lines []header) (width int) {
	for _, h := range lines {
		width = max(width, len(h.names))
	}
	return width
}

// datedLines returns the lines that look like data. They have a time in the column that
// has most times, and the usual number of cells, unlike a title's "Exported,2027-01-03".
func datedLines(lines []header) (most []header) {
	type place struct{ column, width int }
	found := make(map[place][]header)
	for _, h := range lines {
		for column, text := range h.names[:min(len(h.names), firstColumns)] {
			if len(h.names) < 2 || !cell.IsTime(text) {
				continue
			}
			at := place{column, len(h.names)}
			found[at] = append(found[at], h)
			if len(found[at]) >= len(most) {
				most = found[at]
			}
		}
	}
	return most
}

func exampleHeader(cells []string) []string {
	names := make([]string, len(cells))
	for i, text := range cells {
		switch {
		case cell.IsTime(text) && !slices.Contains(names, "time"):
			names[i] = "time"
		case cell.IsNumber(text):
			names[i] = fmt.Sprint("reading", i+1)
		default:
			names[i] = fmt.Sprint("column", i+1)
		}
	}
	return names
}

// firstColumns is how many cells of a line are searched for a time, so that a wide table takes no longer.
const firstColumns = 32

// hasDate recognises a date even if its time of day can't be read.
func hasDate(cells []string) bool {
	return slices.ContainsFunc(cells[:min(len(cells), firstColumns)], func(text string) bool {
		date, _, _ := strings.Cut(text, " ")
		return !cell.IsNumber(text) && (cell.IsTime(text) || !cell.IsNumber(date) && cell.IsTime(date))
	})
}

// isData reports whether a line has a date and a number.
func isData(cells []string) bool { return hasDate(cells) && slices.ContainsFunc(cells, cell.IsNumber) }

// isTimedRow is isData for Unix times too.
func isTimedRow(cells []string) bool {
	return isRow(cells) && slices.ContainsFunc(cells[:min(len(cells), firstColumns)], cell.IsTime)
}

// isRow is isData for any spelling of a time, which may be a number too.
func isRow(cells []string) bool {
	at := slices.IndexFunc(cells, cell.IsNumber)
	return at >= 0 && (hasDate(cells) || slices.ContainsFunc(cells[at+1:], cell.IsNumber))
}

// isAnnotation recognises the lines that InfluxDB writes above each of its tables.
func isAnnotation(cells []string) bool {
	return len(cells) > 0 && (cells[0] == "#group" || cells[0] == "#datatype" || cells[0] == "#default")
}

// otherFormat names the formats that people take for importable.
func otherFormat(head []byte, dated bool) error {
	matches := func(pattern string) bool { return !dated && regexp.MustCompile(pattern).Match(head) }
	switch {
	case bytes.IndexByte(head, 0) >= 0 && !dated:
		return errors.New("this is neither an export nor CSV text; save a workbook as CSV, " +
			"and name UTF-16 without a byte-order mark with --encoding utf-16le")
	case matches(`(?m)^# (TYPE|HELP) |\A[\w:]+\{\w+=".*\} \S+`):
		return errors.New("OpenMetrics and Prometheus text is not read; have Prometheus send it by remote write")
	case matches(`(?m)^[^ ,=]+(,[^ ,=]+=[^ ,]+)* [^ ,=]+=\S+( \d+)?\r?$`):
		return errors.New("InfluxDB's line protocol is not read; export CSV from InfluxDB, or send it with Telegraf")
	case matches(`\A\s*(\[\s*[\[{]|<)`):
		return errors.New("JSON arrays, XML and HTML are not read; convert the file to CSV or Parquet")
	}
	return nil
}
