package mapping

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
)

// Roles makes sure that several tables agree on their columns, which may have other types in each.
type Roles struct {
	// These have, by a column's name, the first table in which it is a label, in which it has readings,
	// and in which it has a type that can't be read.
	labels, values, unreadable map[string]string
	// unknown has the last table in which a name is that of an unknown label.
	unknown map[string]namedLayout
}

type namedLayout struct {
	*layout
	table string
}

// NewRoles returns Roles that know no table.
func NewRoles() *Roles {
	return &Roles{
		labels: make(map[string]string), values: make(map[string]string), unreadable: make(map[string]string),
		unknown: make(map[string]namedLayout),
	}
}

// Add fails if a column has one role in one of the tables so far, and another role in another.
func (roles *Roles) Add(table string, r *Reader) error {
	l := r.layout
	for _, c := range l.unknown {
		roles.unknown[c.name] = namedLayout{l, table}
	}
	note := func(first map[string]string, columns []*column) error {
		for _, c := range columns {
			if c.content == empty {
				continue
			}
			first[c.name] = cmp.Or(first[c.name], table)
			if err := roles.check(l, c); err != nil {
				return err
			}
		}
		return nil
	}
	unread := slices.DeleteFunc(slices.Clone(l.unread), func(c *column) bool { return c.content != unreadable })
	return cmp.Or(note(roles.labels, l.labels), note(roles.values, l.values), note(roles.unreadable, unread))
}

func (roles *Roles) check(l *layout, c *column) error {
	inLabels, inValues := roles.labels[c.name], roles.values[c.name]
	if inLabels != "" && inValues != "" {
		reason := fmt.Sprintf("the column %s looks like a label in %s, and like readings in %s", list(c), inLabels, inValues)
		return l.askAbout(reason, []doubt{{c, []role{asLabel, asValue, unread}}})
	}
	if read, unread := cmp.Or(inLabels, inValues), roles.unreadable[c.name]; read != "" && unread != "" {
		return fmt.Errorf("the column %s is read in %s, but holds lists or another type that can't be read in %s; "+
			"%s leaves it out", list(c), read, unread, dropping(c))
	}
	return nil
}

// Unknown returns the labels that neither a flag nor a known name has made one. Such a column may as well be a status
// or the id of a row, so the caller must see to it that none changes within a series.
func (roles *Roles) Unknown() []string { return slices.Sorted(maps.Keys(roles.unknown)) }

// AskAbout returns the error for one of the Unknown labels that changes within a series.
func (roles *Roles) AskAbout(label string, within series.Key) error {
	l := roles.unknown[label]
	return l.askAbout(fmt.Sprintf("%s: the column %.60q changes within the series %.200v. It may name series, "+
		"or be a status or the id of a row, which as a label would cut the series up", l.table, label, within), nil)
}
