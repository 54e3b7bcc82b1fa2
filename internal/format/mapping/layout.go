package mapping

import "fmt"

// A layout says what each column of a table is. It does not change once an assigner has made it.
type layout struct {
	Options
	// isCSV, hasHeader and fromPandas are from the table's schema.
	isCSV, hasHeader, fromPandas bool

	columns []*column
	times   timeColumns
	values  []*column
	// slots is set if the columns of values are the hours of one series, and has an entry for each.
	slots []slot
	// allLabels holds JSON, and stale the flag, as in an export. Either may be nil.
	allLabels, stale *column
	labels           []*column
	// unknown are those of the labels that only their type makes one. They must not change within a series.
	unknown []*column
	unread  []*column
	guards  []guard
	watched []watchedLabel
	// missing are the columns that a flag names, and that only other tables may have.
	missing []missingColumn
	title   wording
	// titleLines are the lines above the header, as they are written.
	titleLines []string
	// subjects are the things that the title names by their kind.
	subjects []subject
	rivals   []Rival
	// unplaced returns the result of unplacedRows, which only questions need.
	unplaced func() *column
	// absentNumbers are those of Options.Absent that are numbers.
	absentNumbers []float64
	// notes say what the columns are taken for.
	notes []string
}

// A missingColumn has the error for the case that no table has it.
type missingColumn struct {
	name string
	err  error
}

// A guard refuses a later cell that contradicts what the first rows showed.
type guard struct {
	*column
	allows func(text string) bool
	// advice says what follows from such a cell.
	advice string
}

func (m *mapper) checkGuards(row int) error {
	for _, g := range m.guards {
		if text := m.text(g.column, row); !g.allows(text) {
			return fmt.Errorf("the column %s has %.40q, %s", list(g.column), text, g.advice)
		}
	}
	return nil
}
