package mapping

import (
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/table"
)

// A layout says what each column of a table is. It does not change once newLayout has returned it, so the
// goroutines that map the table's blocks share it.
type layout struct {
	Options
	schema  table.Schema
	columns []*column
	// inCapitals says that the header has no letter in lower case.
	inCapitals bool

	times  timeColumns
	labels []*column
	values []*column
	// slots is set if the columns of values are the times of day of one series, and has an entry for each.
	slots []slot
	// allLabels holds JSON, and stale the flag, as in an export. Either may be nil.
	allLabels, stale *column
	// spellsOutSeries says that a program has written each series' labels as columns, beside one column of values.
	spellsOutSeries bool
	// namesColumns says that several columns of readings exist, in this table or in the feed that it is a part of.
	namesColumns bool
	// missing has the statements about columns that the table lacks.
	missing []Statement
	// guards refuse the cells that contradict a role. labelGuards need only see each new set of labels.
	guards, labelGuards []guard
	// unproven are the presumed readings that the first rows have not borne out. Later rows may.
	unproven []variety

	title title
	// unsaved is Facts.Unsaved.
	unsaved string
	// absentNumbers are those of Options.Absent that are numbers.
	absentNumbers   []float64
	doubtfulMarkers []doubtfulMarker
}

// newLayout gives the columns their roles, and checks those against the first rows. isWhole says that no others follow.
func newLayout(schema table.Schema, first head, isWhole bool, o Options) (l *layout, err error) {
	if l, err = assignRoles(schema, first, o); err != nil {
		return nil, err
	}
	l.IntervalEnd = l.IntervalEnd && !l.PeriodsByClock // a period is read as its start
	titleLines, unitRows := l.titleLines(first)
	if l.title, err = newTitle(titleLines, len(schema.Title), o); err != nil {
		return nil, err
	}
	if err := l.checkRoles(first, isWhole); err != nil {
		return nil, err
	}
	if _, isSettled := o.Labels[TitleLabel]; !isSettled && o.Title != anyText && l.allLabels == nil {
		l.unsaved = strings.Join(l.findUnsaved(first, unitRows), ", ")
	}
	if err := l.learnSpelling(first); err != nil {
		return nil, err
	}
	l.readAbsentNumbers()
	return l, nil
}

func (l *layout) isCSV() bool { return l.schema.Delimiter != 0 }

// withRole returns the columns that have a role, in the table's order.
func (l *layout) withRole(role Role) []*column {
	return filter(l.columns, func(c *column) bool { return c.role == role })
}

// describe says what the columns are taken for.
func (l *layout) describe() (notes []string) {
	roles := fmt.Sprintf("times from %s; values from %s", list(l.times.all()...), list(l.values...))
	if l.slots != nil {
		roles += ", which are the times of day of one series"
	}
	if labels := append(present(l.allLabels), l.labels...); len(labels) > 0 {
		roles += "; labels from " + list(labels...)
	}
	notes = append(notes, roles)
	switch {
	case l.Period != 0:
		notes = append(notes, "each sample is at the start of its period")
	case l.hasBareHours():
		notes = append(notes, "hour 1 is read as 01:00; with --period 1h it would start at midnight")
	}
	if respelt := filter(l.namedColumns(), func(c *column) bool { return c.name != c.header }); respelt != nil {
		notes = append(notes, fmt.Sprintf("the names %s are saved in another letter case, as in %q", list(respelt...), respelt[0].name))
	}
	if left := filter(l.withRole(Drop), func(c *column) bool { return !c.stated && c != l.allLabels && c != l.stale }); left != nil {
		notes = append(notes, fmt.Sprintf("the columns %s are not read; --value-column or --label-column reads one", list(left...)))
	}
	return notes
}

// hasBareHours reports whether numbers like 17 are read as times of day.
func (l *layout) hasBareHours() bool {
	c := l.times.clock
	return l.Period == 0 && (c != nil && c.isWhole() && l.times.packedDigits == 0 || slices.ContainsFunc(l.slots, slot.isBareHour))
}

// namedColumns returns the columns whose label or series has the header as its name, in some letter case.
func (l *layout) namedColumns() []*column {
	return filter(slices.Concat(l.labels, l.values), func(c *column) bool {
		isSaved := c.role.isLabel() || c.role == Reading && (l.namesColumns || !c.words.isValue())
		return isSaved && c.name != metricName && strings.EqualFold(c.name, c.header)
	})
}
