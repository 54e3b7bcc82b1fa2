package mapping

import (
	"cmp"
	"fmt"
)

// Roles makes sure that several tables agree on their columns. Each is judged by its own first rows, and
// a file with one meter may not show that its number is a label. The zero Roles knows no table.
type Roles struct {
	// These have, by a column's name, the first table in which it is a label, and the first in which it has readings.
	labels, values map[string]string
}

// Add fails if a column is a label in one of the tables so far, and holds readings in another.
func (roles *Roles) Add(table string, r *Reader) error {
	if roles.labels == nil {
		roles.labels, roles.values = make(map[string]string), make(map[string]string)
	}
	note := func(first map[string]string, columns []*column) error {
		for _, c := range columns {
			if c.content == empty {
				continue
			}
			first[c.name] = cmp.Or(first[c.name], table)
			if asLabel, asValue := roles.labels[c.name], roles.values[c.name]; asLabel != "" && asValue != "" {
				return fmt.Errorf("the column %s looks like a label in %s, and like readings in %s; "+
					"say which with %s or %s, or import the files one at a time",
					list(c), asLabel, asValue, flags("--label-column", c), flags("--value-column", c))
			}
		}
		return nil
	}
	return cmp.Or(note(roles.labels, r.plan.labels), note(roles.values, r.plan.values))
}
