package mapping

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// An assigner makes the layout of a table from the flags, and its columns' names and types.
// Where it looks further into the cells, that is only to decide whether to ask, and to word its question.
type assigner struct {
	*layout
	head []*table.Batch
	// free are the columns that have no role yet.
	free []*column
	// unsureClocks are the free columns of numbers that may be parts of the time. The question waits for the others' roles.
	unsureClocks []*column
	// unsureValues are the columns of readings that may as well be labels.
	unsureValues []*column
	// hasUnnamed says that a column is left out only because the flags name others.
	hasUnnamed bool
	// nameLabel is the label that gets the name of a column of readings.
	nameLabel string
}

func newLayout(schema table.Schema, head []*table.Batch, o Options) (*layout, error) {
	a := assigner{head: head, layout: &layout{
		Options: o, isCSV: schema.Delimiter != 0, hasHeader: schema.HeaderLine > 0, fromPandas: schema.FromPandas,
		title: wordingOf(schema.Title...), titleLines: schema.Title, subjects: subjectsOf(schema.Title...),
	}}
	a.unplaced = sync.OnceValue(func() *column { return a.unplacedRows(head) })
	for _, text := range o.Absent {
		if number, err := (&cell.Parser{PreferPoint: true}).Number(text); err == nil {
			a.absentNumbers = append(a.absentNumbers, number)
		}
	}
	namingRows := a.countNamingRows()
	for i, header := range schema.Names {
		if !utf8.ValidString(header) {
			return nil, errors.New("the header is not UTF-8; " + encodingAdvice)
		}
		c := newColumn(i, header, head, namingRows, o)
		c.partition = i >= len(schema.Names)-schema.Partitions
		a.columns = append(a.columns, c)
	}
	a.free = slices.Clone(a.columns)
	if line := schema.HeaderLine; line > 1 {
		a.note("the header is line %d; what precedes it is taken for a title", line)
	}
	for _, step := range []func() error{a.renameTwins, a.takeNamed, a.findTimes, a.findSlots, a.checkClockColumns, a.assignOthers, a.checkMissing, a.check, a.checkEmptyLabels} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	a.findRivals()
	a.describe()
	return a.layout, nil
}

func (a *assigner) note(format string, args ...any) {
	a.notes = append(a.notes, fmt.Sprintf(format, args...))
}

func named(list string) func(*column) bool {
	return func(c *column) bool { return c.word.is(list) }
}

func called(header string) func(*column) bool {
	return func(c *column) bool { return strings.EqualFold(c.name, header) }
}

// find returns the wanted columns that have no role yet.
func (a *assigner) find(wanted func(*column) bool) []*column {
	return slices.DeleteFunc(slices.Clone(a.free), func(c *column) bool { return !wanted(c) })
}

// take returns the first wanted column that has no role yet, or nil, for the caller to give it one.
func (a *assigner) take(wanted func(*column) bool) *column { return cut(&a.free, wanted) }

// cut removes the first wanted column from some, and returns it or nil.
func cut(columns *[]*column, wanted func(*column) bool) *column {
	at := slices.IndexFunc(*columns, wanted)
	if at < 0 {
		return nil
	}
	c := (*columns)[at]
	*columns = slices.Delete(*columns, at, at+1)
	return c
}

// takeGiven takes the columns that a flag names.
func (a *assigner) takeGiven(flag string, headers []string) (found []*column, err error) {
	for _, header := range headers {
		c := a.take(func(c *column) bool { return c.name == header || header == "" && c.unnamed })
		if c == nil {
			c = a.take(called(strings.TrimSpace(header)))
		}
		switch {
		case c == nil && slices.ContainsFunc(a.columns, called(header)):
			return nil, fmt.Errorf("%s %q: the column has another role already", flag, header)
		case c == nil && a.AmongOthers && flag != timeFlag:
			a.missing = append(a.missing, missingColumn{header, fmt.Errorf("%s %q: the columns are %s", flag, header, list(a.columns...))})
			continue
		case c == nil:
			return nil, fmt.Errorf("%s %q: the columns are %s", flag, header, list(a.columns...))
		case c.content == unreadable:
			return nil, fmt.Errorf("%s %q: the column holds lists or another type that can't be read", flag, header)
		}
		c.given, found = true, append(found, c)
	}
	return found, nil
}

// takeNamed takes the labels and readings that the user names, and the columns with the names of an export's.
func (a *assigner) takeNamed() (err error) {
	if a.values, err = a.takeGiven(valueFlag, a.ValueColumns); err != nil {
		return err
	}
	if a.labels, err = a.takeGiven(labelFlag, a.LabelColumns); err != nil {
		return err
	}
	a.free = slices.DeleteFunc(a.free, func(c *column) bool {
		return (a.drops(c.name) || c.unnamed && a.drops("")) && !slices.Contains(a.TimeColumns, c.name)
	})
	if a.allLabels = cut(&a.labels, called(table.Labels)); a.allLabels == nil {
		a.allLabels = a.take(called(table.Labels))
	}
	a.stale = a.take(called(table.Stale))
	for _, header := range []string{table.Value, "_value"} {
		if a.values != nil || a.ValueColumns != nil {
			break
		} else if c := a.take(called(header)); c != nil {
			a.values = []*column{c}
		}
	}
	return nil
}

// checkMissing fails if the table lacks a column that a flag names, and may have it under another name.
func (a *assigner) checkMissing() error {
	if a.missing != nil && (a.values == nil || a.hasUnnamed || a.unsureValues != nil && len(a.values) > 1) {
		return a.missing[0].err
	}
	return nil
}

func (a *assigner) check() error {
	if t := a.times; t.month != nil && t.day == nil && (a.slots != nil || t.clock != nil && !t.clock.given) {
		return fmt.Errorf("%s give a month, and the rows have times of day, but no column is called \"day\"", list(t.year, t.month))
	}
	for _, c := range a.values {
		if kind := contentOf(c.name); !c.given && (kind == date || kind == dateTime) && a.times.mayTakeClock() {
			return &Question{
				Reason:  fmt.Sprintf("the column %s seems to hold the readings of a date; give the table a row for each date", list(c)),
				Choices: []Choice{{"a series for each column", flagWords(valueFlag, a.values...)}},
			}
		}
	}
	if len(a.values) == 0 {
		return fmt.Errorf("none of the columns %s plainly holds readings; name those that do with --value-column",
			list(a.columns...))
	}
	if a.Period != 0 && a.times.clock == nil && a.slots == nil {
		return errors.New("--period needs a column of dates and one that counts periods; name both with --time-column")
	}
	for _, c := range slices.Concat(a.times.all(), a.values, a.labels) {
		if c.content == unreadable {
			return fmt.Errorf("the column %s holds lists or another type that can't be read", list(c))
		}
	}
	return nil
}

// renameTwins calls the second column of a name NAME.1, as pandas does. It refuses
// a twin of the columns that are known by their names, since either may be meant.
func (a *assigner) renameTwins() error {
	inHeader, seen := make(map[string]bool), make(map[string]bool)
	for _, c := range a.columns {
		inHeader[c.name] = true
	}
	for _, c := range a.columns {
		header := c.name
		for _, known := range []string{table.Labels, table.Timestamp, table.Value, table.Stale, metricName} {
			if strings.EqualFold(header, known) {
				header = known
				if seen[header] && !a.drops(c.name) {
					return fmt.Errorf("two columns are named %q; rename one", header)
				}
			}
		}
		if seen[header] && !a.drops(c.name) {
			for n := 1; seen[header] || inHeader[header]; n++ {
				header = fmt.Sprint(c.name, ".", n)
			}
			a.note("column %d is called %q, since %q is taken", c.index+1, header, c.name)
			c.name, c.renamed = header, true
		}
		seen[header] = true
	}
	return nil
}

func (a *assigner) describe() {
	roles := fmt.Sprintf("times from %s; values from %s", list(a.times.all()...), list(a.values...))
	if a.slots != nil {
		roles += ", which are the times of day of one series"
	}
	if labels := without(append([]*column{a.allLabels}, a.labels...), nil); len(labels) > 0 {
		roles += "; labels from " + list(labels...)
	}
	a.note("%s", roles)
	if c := a.times.clock; a.Period != 0 {
		a.note("each sample is at the start of its period")
	} else if c != nil && c.isWhole() && a.times.packedDigits == 0 {
		a.note(hourNote)
	}
	for _, c := range a.labels {
		if pair := c.lookalikes(); pair != nil {
			a.note("the column %s has both %+.40q and %+.40q, which make different series", list(c), pair[0], pair[1])
		}
	}
	if len(a.unread) > 0 {
		a.note("the columns %s are not read; --value-column or --label-column reads one", list(a.unread...))
	}
}

const hourNote = "hour 1 is read as 01:00; with --period 1h it would start at midnight"
