package mapping

import (
	"fmt"
	"slices"
	"strings"
)

// checkEmptyLabels asks about a label that only some rows of a series may have, as merged cells leave it.
func (a *assigner) checkEmptyLabels() error {
	if a.allLabels != nil || slices.ContainsFunc(a.columns, called(metricName)) {
		return nil
	}
	for _, c := range without(a.labels, a.unknown...) {
		if !c.given && !c.partition {
			a.watched = append(a.watched, watchedLabel{c, !slices.Contains(c.cells, ""), c.namesPlace() && !slices.ContainsFunc(c.cells, isStatusWord)})
		}
		if c.given || !slices.Contains(c.cells, "") || c.cells[a.firstTimedRow()] == "" {
			continue
		}
		// Columns that are merged together would explain each other's gaps.
		if !c.changesWithin(slices.DeleteFunc(slices.Clone(a.labels), c.sharesGapsWith)) {
			continue
		}
		first := a.firstTimedRow()
		for row, text := range c.cells {
			if row > first && text == "" && slices.ContainsFunc(a.values, func(v *column) bool { return !a.isAbsent(v.cells[row]) }) && a.hasTime(row) {
				return &Question{
					Reason:  fmt.Sprintf("the column %s is empty in some rows; if they belong to the row above, as merged cells do, fill them in", list(c)),
					Choices: []Choice{{"those rows as series without that label", flagWords(labelFlag, a.labels...)}},
				}
			}
		}
	}
	return nil
}

// A watchedLabel is a known label, with what later rows must not contradict.
type watchedLabel struct {
	*column
	isFilled, hasNoStatus bool
}

// checkWatched asks about a label that turns into a status after the first rows, or whose gap leaves a row without its device.
func (m *mapper) checkWatched(row int) error {
	namesDevice := func(c *column) bool { return m.text(c, row) != "" && c.namesDevice() }
	for _, w := range m.watched {
		text := m.text(w.column, row)
		isStatus := w.hasNoStatus && isStatusWord(text) && text != "OK" // which is also Oklahoma
		if isStatus || w.isFilled && text == "" && w.namesDevice() && !slices.ContainsFunc(m.labels, namesDevice) {
			return &Question{
				Reason:  fmt.Sprintf("the column %s has %.40q, unlike in the first rows, so the row may belong to another series", list(w.column), text),
				Choices: []Choice{{"such rows as series of their own", flagWords(labelFlag, m.labels...)}},
			}
		}
	}
	return nil
}

var statusList = strings.Fields(statusWords)

func isStatusWord(text string) bool {
	return slices.ContainsFunc(statusList, func(word string) bool { return len(word) == len(text) && strings.EqualFold(word, text) })
}
