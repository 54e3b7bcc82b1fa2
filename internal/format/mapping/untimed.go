package mapping

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// startsTable reports whether a row without a time is a header. The source has dropped the repeats of the first.
func (m *mapper) startsTable(row int) bool {
	timeName := m.times.all()[0].name
	return m.hasHeader && slices.ContainsFunc(m.columns, func(c *column) bool { return strings.EqualFold(m.text(c, row), timeName) })
}

// checkSkipped fails for a row that is more than units, a total or a remark: it has readings
// at a time that can't be read, or it says whose the next rows are.
func (m *mapper) checkSkipped(row int, timeErr error) error {
	var cells []string
	for _, c := range m.columns {
		if !c.partition {
			cells = append(cells, m.text(c, row))
		}
	}
	line := strings.Join(cells, " ")
	parts := without(m.times.all(), m.times.half, m.times.zone)
	isDated := !slices.ContainsFunc(parts, func(c *column) bool {
		return !hasDigit(m.text(c, row)) || spellings().numberedWord.MatchString(m.text(c, row))
	})
	hasReading := slices.ContainsFunc(m.values, func(c *column) bool { return cell.IsNumber(m.text(c, row)) })
	switch subject := subjectOf(line); {
	case nameOf(line).has(statistics):
	case subject != "" && subject != m.subject && m.hasHeader && m.labels == nil:
		return fmt.Errorf("%.60q seems to say whose the next rows are; put that in a column, or import each part with its own --label", subject)
	case isDated && hasReading:
		return fmt.Errorf("%w; the row has readings, so --skip-untimed does not skip it", timeErr)
	}
	return nil
}

// subjectOf returns those of some lines that name a thing, as "Meter no. 12" does.
func subjectOf(lines ...string) string {
	const mostWords = 4
	var found []string
	for _, line := range lines {
		words := nameOf(line).words()
		isNamed := len(words) > 1 && len(words) < mostWords || len(words) == mostWords && hasDigit(line)
		if isNamed && isAmong(things+" "+measuredThings, words[0]) && words[0] != "unit" {
			found = append(found, withoutDates(line))
		} else {
			found = append(found, numberedThings(line)...)
		}
	}
	return strings.Join(found, "; ")
}

// withoutDates drops a title's dates and months, in which the files of one thing differ.
// What directly follows the word for the thing is its name, however it looks.
func withoutDates(line string) string {
	var kept []string
	followsMonth, followsName := false, false
	for i, field := range strings.Fields(line) {
		isMonth := followsName && !hasDigit(field) && cell.IsTime("1 "+strings.TrimRight(field, ",;")+" 2000")
		isYear := followsMonth && len(field) == len("2000") && recentYear().MatchString(field)
		if !followsName || !isMonth && !isYear && !isFullDate(field) {
			kept = append(kept, field)
		}
		followsMonth, followsName = isMonth, followsName || hasDigit(field) || i > 0 && !precedesID(field)
	}
	return strings.Join(kept, " ")
}

var recentYear = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\b(19|20)\d\d\b`) })

// isFullDate is false for what may be an id, such as 2104-01 or 4711-01-02.
func isFullDate(field string) bool {
	field = strings.TrimRight(field, ",;")
	return len(field) > len("12-03-14") && cell.IsTime(field) && !cell.IsNumber(field) && recentYear().MatchString(field)
}

// precedesID recognises the likes of "no." and "#".
func precedesID(field string) bool { return nameOf(field) == "" || nameOf(field).is(idWords) }

// numberedThings returns the likes of "meter number: 12-345", wherever they stand in a line.
func numberedThings(line string) (found []string) {
	fields := strings.Fields(line)
	for i, field := range fields {
		const all = things + " " + measuredThings
		if word := nameOf(field); !word.is(all) && !word.isIDOf(all) || word.is("unit zone phase job user") { // those describe the report
			continue
		}
		end := i + 1
		for end < len(fields) && precedesID(fields[end]) {
			end++
		}
		namesOne := i == 0 || !nameOf(fields[i-1]).is("by per each every pro je") // unlike in "load by site 14.05.2027"
		if end < len(fields) && hasDigit(fields[end]) && (namesOne || !isFullDate(fields[end])) {
			found = append(found, strings.TrimRight(strings.Join(fields[i:end+1], " "), ",;"))
		}
	}
	return found
}

// hasTime tells one of the first rows from a row of units or totals.
func (l *layout) hasTime(row int) bool { return hasDigit(l.times.all()[0].cells[row]) }

// firstTimedRow returns 0 if there is none.
func (l *layout) firstTimedRow() int {
	c := l.times.all()[0]
	return max(0, slices.IndexFunc(c.cells, func(text string) bool { return hasDigit(text) && !describesTimes(c.timeText(text)) }))
}

// describesTimes tells what stands under the name of a column of times, such as its zone or its format, from a time.
func describesTimes(text string) bool {
	text = strings.Trim(text, "([])")
	return strings.IndexFunc(text, unicode.IsLetter) == 0 && !cell.IsTime(text) || spellings().offset.MatchString(text)
}

// countNamingRows counts the lines of names that --header has replaced. In a short file they outnumber the rows.
func (a *assigner) countNamingRows() (count int) {
	const most = 8
	if a.hasHeader || !a.isCSV || !a.SkipUntimed || len(a.head) == 0 {
		return 0
	}
	batch := a.head[0]
	for row := range min(len(batch.Lines), most) {
		if slices.ContainsFunc(batch.Columns, func(v table.Vector) bool { return cell.IsTime(v.Text(row)) }) {
			return count
		} else if batch.Faults[row] == nil {
			count++
		}
	}
	return 0
}
