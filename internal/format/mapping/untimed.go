package mapping

import (
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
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
	isDated := !slices.ContainsFunc(parts, func(c *column) bool { return !hasDigit(m.text(c, row)) })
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
			found = append(found, strings.Join(strings.Fields(line), " "))
		}
	}
	return strings.Join(found, "; ")
}
