package mapping

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A doubtfulMarker is one of Options.Absent, like -999.999, whose point the table takes for a mark between thousands.
type doubtfulMarker struct {
	text string
	// fraction is what it means with a decimal point.
	fraction float64
}

// readAbsentNumbers reads Options.Absent with the table's decimal mark, and what does not fit that with its own.
// A marker that fits in both ways stays in doubt, unless another one spells either meaning.
func (l *layout) readAbsentNumbers() {
	if l.Absent == nil {
		return
	}
	known := cell.Dialect{Decimal: cmp.Or(l.Dialect.Decimal, l.shownDialect().Decimal)}
	for _, text := range l.Absent {
		number, err := (&cell.Parser{Known: known, PreferPoint: prefersPoint(l.schema)}).Number(text)
		own, ownErr := (&cell.Parser{PreferPoint: true}).Number(text)
		switch {
		case err != nil:
			number, err = own, ownErr
		case ownErr == nil && own != number && strings.Contains(text, ".") && !slices.Contains(l.Absent, strings.ReplaceAll(text, ".", "")):
			l.doubtfulMarkers = append(l.doubtfulMarkers, doubtfulMarker{text, own})
		}
		if err == nil {
			l.absentNumbers = append(l.absentNumbers, number)
		}
	}
}

// checkMarkers asks about a reading that may be a marker.
func (l *layout) checkMarkers(vector *table.Vector, v float64) error {
	for _, marker := range l.doubtfulMarkers {
		if v != vector.Stored(marker.fraction) {
			continue
		}
		fraction, whole := strings.ReplaceAll(marker.text, ".", ","), strings.ReplaceAll(marker.text, ".", "")
		return &Question{
			Reason: fmt.Sprintf("the table has decimal commas, so --absent %s may mean this row's %s, or %s", marker.text, fraction, whole),
			Choices: []Choice{
				{fraction + " for no reading", []string{"--absent", fraction}},
				{fraction + " is a reading", []string{"--absent", whole}},
			},
		}
	}
	return nil
}
