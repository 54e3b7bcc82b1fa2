package mapping

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// A skippedRow is a row without a time.
type skippedRow struct {
	line int64
	text string
	// isSummary says that the row has only totals, and so does not say whose the readings are.
	isSummary bool
}

// ownClock matches a time of day that is no offset. A zone beside it, as in "Exported 08:00 UTC", is not that of the rows.
var ownClock = regexp.MustCompile(`(^|[^-+\d])\d\d?:\d\d`)

// skipUntimed skips a row of units, totals or remarks, if the user allows that. It never skips a row of
// readings, nor another table's header, nor a line that may put the times in another zone.
func (m *mapper) skipUntimed(row int, cause error) error {
	if err := m.accountFor(row, nil); err != nil { // before the flag is offered
		return fmt.Errorf("%w; %w", cause, err)
	}
	var cells []string
	for _, c := range m.columns {
		if text := m.text(c, row); text != "" && !c.folder {
			cells = append(cells, text)
		}
	}
	cells = append(cells, m.batch.Beyond[row]...)
	line, timeText := strings.Join(cells, ", "), m.timeCells(row)
	hasNumber := slices.ContainsFunc(m.values, func(c *column) bool { return cell.IsNumber(m.text(c, row)) })
	isTimeHeader := func(text string) bool { return strings.EqualFold(text, m.times.all()[0].header) }
	offset, _ := offsetInName(timeText)
	switch {
	case m.schema.HeaderLine > 0 && slices.ContainsFunc(cells, isTimeHeader):
		return errors.New("a second table begins here, with other columns; save it as a file of its own")
	case !m.SkipUntimed:
		return &Question{
			Reason:  cause.Error(),
			Choices: []Choice{{"without the rows that have no time, such as units, totals and remarks", []string{"--skip-untimed"}}},
		}
	case m.times.hasZone || m.times.namedOffset != nil || m.times.zone != nil || hasNumber:
	case m.Zone == nil && namesOtherZone(line):
		return askForZone(fmt.Sprintf("the times name no zone, and %.80q seems to name one", line), line)
	case m.Zone != nil && m.Zone.String() != "UTC" && !m.FromFile && offset != nil && *offset == 0 && !namesOtherZone(timeText) && !ownClock.MatchString(timeText):
		return &Question{
			Reason:  fmt.Sprintf("%.60q may say that the times are in UTC, and --tz says %v", timeText, m.Zone),
			Choices: []Choice{inZone("UTC")},
			Hint:    "If they are not, state their zone in a mapping file.",
		}
	}
	if m.out.Untimed++; m.out.Untimed == 1 {
		m.out.firstUntimed = rowError{cause, row}
	}
	m.out.skipped = append(m.out.skipped, skippedRow{m.batch.Lines[row], line, m.isSummary(row)})
	m.noteSkipped(row)
	return nil
}

// isSummary is true for "Total, 41.5", and false for "Meter, 13".
func (m *mapper) isSummary(row int) bool {
	return m.batch.Beyond[row] == nil && !slices.ContainsFunc(m.columns, func(c *column) bool {
		switch text := m.text(c, row); {
		case c.folder, m.isAbsent(text), totalWord.MatchString(text):
			return false
		case c.role.isTime():
			return !cell.IsTime(text)
		default:
			return c.role.isLabel() || !cell.IsNumber(text)
		}
	})
}

// Footer returns the skipped rows below the last reading so far, but for totals. Like Facts.Title, it may say whose
// the readings are, and is empty if the user has settled that.
func (r *Reader) Footer() string {
	if _, isSettled := r.layout.Labels[TitleLabel]; isSettled || r.layout.allLabels != nil {
		return ""
	}
	return strings.Join(r.footer, lineBreak)
}

// timeCells returns the text in a row's columns of times.
func (m *mapper) timeCells(row int) string {
	var texts []string
	for _, c := range m.columns {
		if text := m.text(c, row); text != "" && !c.folder && c.role.isTime() {
			texts = append(texts, text)
		}
	}
	return strings.Join(texts, " ")
}

// checkHeadings refuses a skipped row between rows of readings, which may be the title of those below it.
// It gathers those that no reading follows.
func (r *Reader) checkHeadings(samples *Samples) error {
	// A pattern's labels hold for the whole file, so no flag lets a later title pass beside them.
	isDropped, hasLabels := r.layout.drops(TitleLabel), len(r.layout.title.labels) > 0
	if isDropped && !hasLabels || r.layout.Title == anyText {
		return nil
	}
	for _, row := range samples.skipped {
		if isDropped && row.isSummary {
			continue
		}
		if r.heading == nil && (r.hasTimedRows || samples.firstTimed != 0 && samples.firstTimed < row.line) {
			r.heading = &row
		}
		if r.heading != nil && !row.isSummary {
			r.footer = append(r.footer, row.text)
		}
	}
	r.hasTimedRows = r.hasTimedRows || samples.firstTimed != 0
	if r.heading == nil || samples.lastTimed < r.heading.line {
		return nil
	}
	reason := fmt.Sprintf("%s: %.60q stands between rows of readings, and may say whose the next ones are; "+
		"if so, put that in a column, or import each part with its own --label", Place("", r.heading.line, r.IsCSV()), r.heading.text)
	if isDropped {
		return errors.New(reason + `; if not, give the mapping "title": "*", and its labels by --label`)
	}
	return &Question{Reason: reason, Choices: []Choice{{"such lines say nothing about the readings", []string{dropFlag, TitleLabel}}}}
}
