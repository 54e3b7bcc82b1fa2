package mapping

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A plan gives each column of a table its role.
type plan struct {
	Options
	schema  table.Schema
	columns []*column
	// whole says that the first rows are all that the table has.
	whole bool

	times  timeColumns
	values []*column
	// slots is set if the columns of values are the hours of one series, and has an entry for each.
	slots []slot
	// nextDay is the first of the slots that were guessed to lie on the next day, or 0.
	nextDay int
	// namesHours says that the slots' names are just the numbers of hours.
	namesHours bool
	// allLabels holds JSON, and stale the flag, as in an export. Either may be nil.
	allLabels, stale *column
	labels           []*column
	// proven are the guessed labels that the first rows bear out. The whole input must bear out the unproven.
	proven, unproven []guessedLabel
	guards           []guard
	unread           []*column
	// unsureClocks are numbers that may be hours or periods, although the times look whole. The watched may prove so.
	unsureClocks []*column
	watched      []*watchedLabel
	// absentNumbers are those of Options.Absent that are numbers.
	absentNumbers []float64
	// notes say what the columns are taken for.
	notes []string

	keyCache keyCache
}

func newPlan(schema table.Schema, head []*table.Batch, whole bool, o Options) (*plan, error) {
	p := &plan{Options: o, schema: schema, whole: whole}
	for _, text := range o.Absent {
		if number, err := (&cell.Parser{PreferPoint: true}).Number(text); err == nil {
			p.absentNumbers = append(p.absentNumbers, number)
		}
	}
	for i, name := range schema.Names {
		if !utf8.ValidString(name) {
			return nil, errors.New("the header is not UTF-8; " + encodingAdvice)
		}
		c := newColumn(i, name, head, o)
		c.partition = i >= len(schema.Names)-schema.Partitions
		p.columns = append(p.columns, c)
	}
	for _, step := range []func() error{p.renameTwins, p.takeNamed, p.findPlaceholders, p.findTimes, p.findSlots, p.assignOthers, p.check} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	p.notes = append(p.notes, p.describe()...)
	for _, c := range p.columns {
		c.cells, c.sample = nil, nil
	}
	return p, nil
}

func named(words string) func(*column) bool {
	return func(c *column) bool { return c.named(words) }
}

func called(name string) func(*column) bool {
	return func(c *column) bool { return strings.EqualFold(c.name, name) }
}

// free returns the wanted columns that have no role yet.
func (p *plan) free(wanted func(*column) bool) []*column {
	return slices.DeleteFunc(slices.Clone(p.columns), func(c *column) bool { return c.taken || !wanted(c) })
}

func (p *plan) has(wanted func(*column) bool) bool { return len(p.free(wanted)) > 0 }

// take returns the first wanted column that has no role yet, or nil, for the caller to give it one.
func (p *plan) take(wanted func(*column) bool) *column {
	for _, c := range p.columns {
		if !c.taken && wanted(c) {
			c.taken = true
			return c
		}
	}
	return nil
}

// takeGiven takes the columns that a flag names.
func (p *plan) takeGiven(flag string, names []string) (found []*column, err error) {
	for _, name := range names {
		c := p.take(func(c *column) bool { return c.name == name || name == "" && c.unnamed })
		if c == nil {
			c = p.take(called(strings.TrimSpace(name)))
		}
		switch {
		case c == nil && slices.ContainsFunc(p.columns, called(name)):
			return nil, fmt.Errorf("%s %q: the column has another role already", flag, name)
		case c == nil:
			return nil, fmt.Errorf("%s %q: the columns are %s", flag, name, list(p.columns...))
		case c.content == unreadable:
			return nil, fmt.Errorf("%s %q: the column holds lists or another type that can't be read", flag, name)
		}
		found = append(found, c)
	}
	return found, nil
}

// takeNamed takes the columns that the user names, and those with the names of an export's.
func (p *plan) takeNamed() (err error) {
	if p.values, err = p.takeGiven("--value-column", p.ValueColumns); err != nil {
		return err
	}
	if p.labels, err = p.takeGiven("--label-column", p.LabelColumns); err != nil {
		return err
	}
	if at := slices.IndexFunc(p.labels, called(table.Labels)); at >= 0 {
		p.allLabels = p.labels[at]
		p.labels = slices.Delete(p.labels, at, at+1)
	}
	for _, c := range p.columns {
		dropped := p.drops(c.name) || c.unnamed && p.drops("")
		c.taken = c.taken || dropped && !slices.Contains(p.TimeColumns, c.name)
	}
	if p.allLabels == nil {
		p.allLabels = p.take(called(table.Labels))
	}
	p.stale = p.take(called(table.Stale))
	for _, name := range []string{table.Value, "_value"} {
		if p.values != nil {
			break
		} else if c := p.take(called(name)); c != nil {
			p.values = []*column{c}
		}
	}
	return nil
}

func (p *plan) check() error {
	if len(p.values) == 0 {
		return fmt.Errorf("none of the columns %s plainly holds readings; name those that do with --value-column",
			list(p.columns...))
	}
	if p.Period != 0 && p.times.clock == nil && p.slots == nil {
		return errors.New("--period needs a column of dates and one that counts periods; name both with --time-column")
	}
	for _, c := range slices.Concat(p.times.all(), p.values, p.labels) {
		if c.content == unreadable {
			return fmt.Errorf("the column %s holds lists or another type that can't be read", list(c))
		}
	}
	return nil
}

// renameTwins calls the second column of a name NAME.1, as pandas does. It refuses
// a twin of the columns that are known by their names, since either may be meant.
func (p *plan) renameTwins() error {
	seen := make(map[string]bool)
	for _, c := range p.columns {
		name := c.name
		for _, known := range []string{table.Labels, table.Timestamp, table.Value, table.Stale, metricName} {
			if strings.EqualFold(name, known) {
				name = known
				if seen[name] && !p.drops(c.name) {
					return fmt.Errorf("two columns are named %q; rename one", name)
				}
			}
		}
		if seen[name] && !p.drops(c.name) {
			for n := 1; seen[name] || slices.Contains(p.schema.Names, name); n++ {
				name = fmt.Sprint(c.name, ".", n)
			}
			p.notes = append(p.notes, fmt.Sprintf("column %d is called %q, since %q is taken", c.index+1, name, c.name))
			c.name, c.renamed = name, true
		}
		seen[name] = true
	}
	return nil
}

func (p *plan) describe() (notes []string) {
	if line := p.schema.HeaderLine; line > 1 {
		notes = append(notes, fmt.Sprintf("the header is line %d; what precedes it is taken for a title", line))
	}
	roles := fmt.Sprintf("times from %s; values from %s", list(p.times.all()...), list(p.values...))
	if p.slots != nil {
		roles += ", which are the times of day of one series"
	}
	if p.allLabels != nil {
		roles += "; labels from " + list(append([]*column{p.allLabels}, p.labels...)...)
	} else if len(p.labels) > 0 {
		roles += "; labels from " + list(p.labels...)
	}
	notes = append(notes, roles)
	if c := p.times.clock; p.Period != 0 {
		notes = append(notes, "each sample is at the start of its period")
	} else if c != nil && c.content == integer && !p.times.packedClock || p.namesHours {
		notes = append(notes, "hour 1 is read as 01:00; with --period 1h it would start at midnight")
	}
	for _, c := range p.labels {
		if pair := c.lookalikes(); pair != nil {
			notes = append(notes, fmt.Sprintf("the column %s has both %+.40q and %+.40q, which make different series",
				list(c), pair[0], pair[1]))
		}
	}
	if len(p.unread) > 0 {
		notes = append(notes, fmt.Sprintf("the columns %s are not read; --value-column or --label-column reads one",
			list(p.unread...)))
	}
	return notes
}
