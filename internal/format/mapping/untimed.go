package mapping

import (
	"errors"
	"fmt"
	"slices"
	"strings"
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
// at a time that can't be read, or it says whose the next rows are. It notes those that only may say so.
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
	isOther := func(s subject) bool {
		return (s.isLikely || s.name != "" && len(strings.Fields(line)) == 2) && !slices.Contains(m.subjects, s)
	}
	isTotal := nameOf(line).has(statistics)
	switch {
	case isTotal && (hasReading || len(wordingOf(line).names(statistics)) == 0):
	case !isTotal && m.hasHeader && m.labels == nil && slices.ContainsFunc(subjectsOf(line), isOther):
		return errors.New(askAboutHeading(line).Reason) // no flag passes over a thing with another name
	case isDated && hasReading:
		return fmt.Errorf("%w; the row has readings, so --skip-untimed does not skip it", timeErr)
	case !m.drops(titleKind) && (!hasReading || m.text(parts[0], row) != ""):
		m.out.headings = append(m.out.headings, heading{row, line})
	}
	return nil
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
