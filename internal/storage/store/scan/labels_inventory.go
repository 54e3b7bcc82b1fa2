package scan

import (
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// An inventory is what passes have found out about a stretch of a list of labels. It never changes, and it is
// no answer, since it has no range of time. It holds two kinds of fact, and no write can make either untrue:
//
//   - The selected series with some numbers have no other fields. A number's key never changes, and new series get new numbers.
//   - A field has evidence of some samples. Only an edit or a mend takes samples away, and those change the basis.
//
// It never says that a field has no sample. So a pass looks again at each field whose evidence does not show its range,
// and at all newer series. A late sample is thus listed at once, and live writes cost a list nothing.
type inventory struct {
	fieldList // in order
	numbers   version.NumberRange
	basis     inventoryBasis
}

var noInventory = &inventory{numbers: version.NoNumbers}

// include adds to s.numbers. Those are one range, so it forgets them if the others lie apart.
func (s *inventory) include(numbers version.NumberRange) {
	switch {
	case numbers.First > numbers.Last:
	case s.numbers.Overlaps(version.NumberRange{First: numbers.First - 1, Last: numbers.Last + 1}):
		s.numbers = s.numbers.Hull(numbers)
	default:
		s.numbers = numbers
	}
}

// An inventoryBasis is taken before a pass reads anything.
type inventoryBasis struct{ lastEdit, epoch uint64 }

func (s *Scanner) inventoryBasis() inventoryBasis {
	return inventoryBasis{s.host.LastEdit(), s.host.Epoch()}
}

// An inventoryID names the selectors, the label and the start of the stretch.
type inventoryID struct {
	filter      filterID
	label, from string
}
