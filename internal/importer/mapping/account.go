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
	if saved >= len(numbers) || saved == 0 && (m.isCaptioned(row) || m.isBare(row)) {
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

// totalWord matches what stands before the totals of a table, or of one of its days.
var totalWord = regexp.MustCompile(`(?i)^((grand|sub|daily) ?)?(total[set]?|totaal|sum|summ[ae]|suma|somme|gesamt|average|avg|mean|min(imum)?|max(imum)?|count):?$`)

// isCaptioned reports whether a word says that a row has no readings: any word in place of its time, or elsewhere
// one like Total, or one that the user has named.
func (m *mapper) isCaptioned(row int) bool {
	if m.mayHaveMisspeltTime(row) {
		return false
	}
	return slices.ContainsFunc(m.columns, func(c *column) bool {
		switch text := m.text(c, row); {
		case c.folder || c.holdsReadings() || cell.IsAbsent(text):
			return false
		case c == m.times.main || c == m.times.year || c == m.times.clock:
			return isWord(text)
		case totalWord.MatchString(text):
			return !c.role.isLabel() || len(c.sample) < 2 || !c.all(totalWord.MatchString) // or its series are called min and max
		default:
			return slices.Contains(m.Absent, text)
		}
	})
}

// isWord is false for a ditto mark, and for what programs write where they have lost a time.
func isWord(text string) bool {
	return strings.ContainsFunc(text, unicode.IsLetter) && !cell.IsNumber(text) && text != "NaT" && text[0] != '#' || strings.HasPrefix(text, "# ")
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
