package mapping

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// This file accounts for every number in the columns of readings, whatever rule has read its row. A number must have
// become a sample, or be named by Options.Absent, or stand in a row that shows itself to be no row of readings.

// accountFor compares a row's cells with the samples that were made of them.
func (m *mapper) accountFor(row int, samples []Sample) error {
	saved, filled := 0, 0
	for i := range samples {
		if !samples[i].Absent {
			saved++
		}
	}
	if saved == len(m.values) {
		return nil
	}
	for _, c := range m.values {
		if v := &m.batch.Columns[c.index]; !v.IsNull(row) && (v.Kind != table.Text || !cell.IsAbsent(v.Texts[row])) {
			filled++
		}
	}
	if saved >= filled {
		return nil
	}
	numbers := filter(m.values, func(c *column) bool { return m.holdsReading(c, row) })
	if saved >= len(numbers) || saved == 0 && (m.captionOf(row) != noCaption || m.isBare(row)) {
		return nil
	}
	return m.lostReading(numbers[0], row)
}

func (m *mapper) lostReading(c *column, row int) error {
	return fmt.Errorf("the row has readings, so --skip-untimed does not skip it, and %.40q (column %s) can't be saved without a time; "+
		"fill the time in, as under merged cells, or if this is a row of totals, give --absent the word that marks it", m.text(c, row), list(c))
}

// holdsReading reports whether a cell is a number that does not stand for an absent reading.
func (m *mapper) holdsReading(c *column, row int) bool {
	text, vector := m.text(c, row), &m.batch.Columns[c.index]
	if m.isAbsent(text) || !cell.IsNumber(text) {
		return false
	} else if vector.Kind == table.Float {
		return !m.isAbsentNumber(vector, vector.Floats[row])
	}
	parser := m.parser // a skipped row teaches it nothing
	v, err := parser.Number(text)
	return err != nil || !m.isAbsentNumber(vector, v)
}

// A caption says how surely its words mark a row as one without readings. The surest comes last.
type caption int

const (
	noCaption caption = iota
	// A statisticCaption, like max, and a sumCaption, like "m1 Total", may also name a series. The numbers must bear them out.
	statisticCaption
	sumCaption
	// An unknownCaption is any word in place of the time. Between readings, the numbers must bear it out.
	unknownCaption
	// A sureCaption is Total, a word like Mean in place of the time, a comment, or a word that the user has named.
	sureCaption
)

func (m *mapper) captionOf(row int) (surest caption) {
	if m.mayHaveMisspeltTime(row) {
		return noCaption
	}
	for _, c := range m.columns {
		surest = max(surest, m.captionIn(c, m.text(c, row)))
	}
	return surest
}

func (m *mapper) captionIn(c *column, text string) caption {
	isTime := c == m.times.main || c == m.times.year || c == m.times.clock
	switch {
	case c.folder || c.holdsReadings() || cell.IsAbsent(text):
		return noCaption
	case slices.Contains(m.Absent, text), isTime && (hasWord(text, totalWord) || strings.HasPrefix(text, "# ")):
		return sureCaption
	case isTime && isWord(text):
		return unknownCaption
	case isTime:
		return noCaption
	case sumWord.MatchString(text) && (len(c.sample) < 2 || !c.role.isLabel() || !c.all(totalWord.MatchString)): // or its series are called min and sum
		return sureCaption
	case hasWord(text, sumWord):
		return sumCaption
	case hasWord(text, totalWord):
		return statisticCaption
	}
	return noCaption
}

// timeInWords matches the words for a time of day, and what programs write where they have lost a time.
var timeInWords = regexp.MustCompile(`(?i)^(#|(NaT|undefined|unknown|error|invalid( ?(date|time|datetime|timestamp))?|(12 )?(noon|midday|midnight))$)`)

// isWord is false for a ditto mark, and for a timeInWords.
func isWord(text string) bool {
	return strings.ContainsFunc(text, unicode.IsLetter) && !cell.IsNumber(text) && !timeInWords.MatchString(text) || strings.HasPrefix(text, "# ")
}

// mayHaveMisspeltTime is true for "14 Mai 2027". It is false for "Total 2027", for "TOA5", with which loggers begin
// a file, and for a day's total, which has the date, and a word in place of the time of day.
func (m *mapper) mayHaveMisspeltTime(row int) bool {
	if c := m.times.clock; c != nil && isWord(m.text(c, row)) && !hasDigit(m.text(c, row)) {
		return false
	}
	text := m.timeCells(row)
	digits := len(slices.DeleteFunc([]rune(text), func(r rune) bool { return !unicode.IsDigit(r) }))
	return digits > 1 && !strings.HasPrefix(strings.ToLower(text), "total")
}

// isBare reports whether a row has nothing outside its columns of readings. A bodyWatch must then account for it.
func (m *mapper) isBare(row int) bool {
	return !slices.ContainsFunc(m.columns, func(c *column) bool {
		return !c.folder && !c.holdsReadings() && !c.isIndex() && m.text(c, row) != ""
	})
}
