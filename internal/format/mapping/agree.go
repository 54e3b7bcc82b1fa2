package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
)

// Roles makes sure that several tables agree on their columns. Each is judged by its own first rows, and
// a file with one meter may not show that its number is a label.
type Roles struct {
	// These have, by a column's name, the first table in which it is a label, in which it has readings,
	// and in which it has a type that can't be read.
	labels, values, unreadable map[string]string

	proven   map[string]bool
	unproven map[string]unprovenLabel
}

// An unprovenLabel has the roles of one table that has the label.
type unprovenLabel struct {
	guessedLabel
	table            string
	labels, readings []*column
}

// NewRoles returns Roles that know no table.
func NewRoles() *Roles {
	return &Roles{
		labels: make(map[string]string), values: make(map[string]string), unreadable: make(map[string]string),
		proven: make(map[string]bool), unproven: make(map[string]unprovenLabel),
	}
}

// Add fails if a column has one role in one of the tables so far, and another role in another.
func (roles *Roles) Add(table string, r *Reader) error {
	p := r.plan
	for _, guess := range p.proven {
		roles.proven[guess.name] = true
	}
	for _, guess := range p.unproven {
		if guess.values > roles.unproven[guess.name].values {
			roles.unproven[guess.name] = unprovenLabel{guess, table, p.labels, p.values}
		}
	}
	note := func(first map[string]string, columns []*column) error {
		for _, c := range columns {
			if c.content == empty {
				continue
			}
			first[c.name] = cmp.Or(first[c.name], table)
			if err := roles.check(c); err != nil {
				return err
			}
		}
		return nil
	}
	unread := slices.DeleteFunc(slices.Clone(p.unread), func(c *column) bool { return c.content != unreadable })
	return cmp.Or(note(roles.labels, p.labels), note(roles.values, p.values), note(roles.unreadable, unread))
}

func (roles *Roles) check(c *column) error {
	asLabel, asValue := roles.labels[c.name], roles.values[c.name]
	if asLabel != "" && asValue != "" {
		return fmt.Errorf("the column %s looks like a label in %s, and like readings in %s; "+
			"say which with %s or %s, or import the files one at a time",
			list(c), asLabel, asValue, flags("--label-column", c), flags("--value-column", c))
	}
	if read, unread := cmp.Or(asLabel, asValue), roles.unreadable[c.name]; read != "" && unread != "" {
		return fmt.Errorf("the column %s is read in %s, but holds lists or another type that can't be read in %s; "+
			"%s leaves it out", list(c), read, unread, flags("--drop-label", c))
	}
	return nil
}

// Unproven returns the guessed labels that the tables' first rows do not bear out. The caller
// must see to it that each tells apart samples of one time, or else cuts no series up.
func (roles *Roles) Unproven() []string {
	// A file in which a label never changes does not speak against it.
	return slices.DeleteFunc(slices.Sorted(maps.Keys(roles.unproven)), func(name string) bool {
		return roles.proven[name] && roles.unproven[name].values == 1
	})
}

// IsStatus reports whether one of the Unproven labels may just tell corrections from the rows that they replace.
func (roles *Roles) IsStatus(name string) bool { return roles.unproven[name].isStatus() }

// AskAbout returns the error for one of the Unproven labels that would cut a series up.
func (roles *Roles) AskAbout(name string, cut series.Key) error {
	label := roles.unproven[name]
	message := fmt.Sprintf("%s: the column %s changes within the series %.200v, but tells few or no rows of one time "+
		"apart, so as a label it would cut the series up; add the flags that fit:\n  to leave out: %s\n  as labels:    %s",
		label.table, list(label.column), cut,
		flags("--drop-label", label.column), flags("--label-column", label.labels...))
	if label.content != boolean && (label.content != text || label.isMeasured()) {
		message += "\n  as readings:  " + flags("--value-column", union(label.readings, []*column{label.column})...)
	}
	return errors.New(message)
}
