package csv

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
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
	// title has the lines above it.
	title []string
	// annotated says that InfluxDB's annotations precede it, and so may come again before its next table.
	annotated bool
}

// findHeader returns the first line that has the names that the user gave or the usual
// ones. Failing that, it takes a line of names above the first row with a time.
func findHeader(head []byte, o Options) (header, error) {
	if len(bytes.TrimSpace(head)) == 0 {
		return header{}, errors.New("the file is empty")
	}
	var best []header
	var bestDated []int
	for _, delimiter := range delimiters {
		lines := splitLines(head, delimiter)
		if at := slices.IndexFunc(lines, o.isNamedBy); at >= 0 {
			return checkTitle(lines, lines[at])
		}
		dated := datedLines(lines)
		if best == nil || len(dated) > len(bestDated) || len(bestDated) == 0 && widest(lines) > widest(best) {
			best, bestDated = lines, dated
		}
	}
	if err := otherFormat(head, len(bestDated) > 0); err != nil {
		return header{}, err
	}
	if o.Header != nil {
		return header{delimiter: best[0].delimiter, names: o.Header, annotated: isAnnotation(best[0].names)}, nil
	}
	if len(bestDated) == 0 { // the mapping will find the times, or ask for them
		width := widest(best)
		return best[slices.IndexFunc(best, func(h header) bool { return len(h.names) == width })], nil
	}
	h, err := headerAbove(best, bestDated[0])
	if err != nil {
		return h, err
	}
	return checkTitle(best, h)
}

var statisticName = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(max|min|maximum|minimum|peak|highest|lowest|high|low|first|last|start|end|total|average|mean)\b`)
})

// checkTitle makes sure that the lines above h are no table of their own. A title may have dates and numbers,
// as a list of meters or of extremes does, but not many alike, nor with times of day, nor under names that h has too.
func checkTitle(lines []header, h header) (header, error) {
	var above []string // the last line that was no row
	rows, lastTime := 0, 0
	seen := make(map[string]bool)
	for _, line := range lines[:h.line-1] {
		h.annotated = h.annotated || isAnnotation(line.names)
		h.title = append(h.title, strings.Join(line.names, ", "))
		at := timeInRow(line.names)
		switch {
		case blank(line.names):
			continue
		case at < 0:
			above, rows = line.names, 0
			continue
		case at != lastTime:
			rows = 0
		}
		// A title names each statistic once, where a table of them would repeat it.
		if name := line.names[0]; at == 0 || seen[name] || !statisticName().MatchString(name) {
			rows++
		}
		seen[line.names[0]], lastTime = true, at
		isHeaded := len(above) == len(line.names) && !slices.ContainsFunc(above, cell.IsNumber)
		isOther := func(name string) bool { return !slices.Contains(h.names, name) }
		hasClock := strings.Contains(strings.Join(line.names, ""), ":")
		// The number of an account may look like a Unix time.
		isTimed := !cell.IsNumber(line.names[at]) || isHeaded && (at == 0 || cell.NamesTime(above[at]))
		if rows > 2 && isTimed ||
			isHeaded && (rows > 1 && hasClock || !slices.ContainsFunc(above, isOther)) {
			return h, fmt.Errorf("line %d: a second table begins here, with other columns than line %d has; "+
				"save it as a file of its own", h.line, line.line)
		}
	}
	return h, nil
}

// timeInRow returns the first cell that is a time, if another is a number. Otherwise it returns -1.
func timeInRow(cells []string) int {
	at := slices.IndexFunc(cells, cell.IsTime)
	if at < 0 || !slices.ContainsFunc(slices.Delete(slices.Clone(cells), at, at+1), cell.IsNumber) {
		return -1
	}
	return at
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
		cells := newCellReader(line, delimiter)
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

// isNamedBy reports whether h names a column of times and one of values.
func (o Options) isNamedBy(h header) bool {
	has := func(given []string, usual ...string) bool {
		if given != nil {
			usual = given
		}
		return slices.ContainsFunc(h.names, func(name string) bool {
			return slices.ContainsFunc(usual, func(want string) bool { return strings.EqualFold(name, want) })
		})
	}
	return o.Header == nil && has(o.ValueColumns, table.Value) &&
		has(o.TimeColumns, table.Timestamp, "datetime", "time", "date")
}

// datedLines returns the lines that look like data. They have a time in the column that
// has most times, and the usual number of cells, unlike a title's "Exported,2027-01-03".
func datedLines(lines []header) (most []int) {
	const firstColumns = 32
	type place struct{ column, width int }
	found := make(map[place][]int)
	for i, h := range lines {
		for column, text := range h.names[:min(len(h.names), firstColumns)] {
			if len(h.names) < 2 || !cell.IsTime(text) {
				continue
			}
			at := place{column, len(h.names)}
			found[at] = append(found[at], i)
			if len(found[at]) >= len(most) {
				most = found[at]
			}
		}
	}
	return most
}

// headerAbove picks the header among the lines above the first row of data, which
// may include titles and a row of units.
func headerAbove(lines []header, data int) (header, error) {
	best, bestScore := header{}, 0
	for _, h := range lines[:data] {
		if len(h.names) < len(lines[data].names)-1 || isAnnotation(h.names) {
			continue
		}
		score := 0
		for _, name := range slices.Compact(slices.Sorted(slices.Values(h.names))) {
			if name != "" && !cell.IsTime(name) {
				score++
			}
		}
		// A word for time outweighs all else, since a row of units may have more cells filled.
		if slices.ContainsFunc(h.names, cell.NamesTime) && !slices.ContainsFunc(h.names, cell.IsTime) {
			score += 1 << 20
		}
		if score > 0 && score >= bestScore && !isData(h.names) {
			best, bestScore = h, score
		}
	}
	if bestScore == 0 {
		return best, fmt.Errorf("line %d is data, and no header precedes it; name its columns, as in --header %s",
			lines[data].line, exampleHeader(lines[data].names))
	}
	return chooseOfTwo(lines, best, lines[data].names)
}

func exampleHeader(cells []string) string {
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
	return strings.Join(names, ",")
}

func isData(cells []string) bool {
	isDate := func(text string) bool {
		date, _, _ := strings.Cut(text, " ") // the row is data even if its time of day can't be read
		return !cell.IsNumber(text) && (cell.IsTime(text) || !cell.IsNumber(date) && cell.IsTime(date))
	}
	return slices.ContainsFunc(cells, isDate) && slices.ContainsFunc(cells, cell.IsNumber)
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
