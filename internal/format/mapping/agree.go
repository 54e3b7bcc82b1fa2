package mapping

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/model/series"
)

// Roles makes sure that several tables agree on their columns, which may have other types in each.
type Roles struct {
	// These have, by a column's name, the first table in which it is a label, in which it has readings,
	// and in which it has a type that can't be read.
	labels, values, unreadable map[string]string
	// unknown has the last table in which a name is that of an unknown label.
	unknown map[string]namedLayout
	// named has, by the lower case of a name in a flag, nil if some table has the column, and otherwise the error.
	named map[string]error
	// titled has, by its key, the first table with a title that gave a series. lastTitled is nil unless the last table has one.
	titled     map[string]*titledTable
	lastTitled *titledTable
	// alone and several are the last tables whose named series come from one column of readings, and from more.
	alone, several string
	// loneColumns has the names of the columns that are alone, and "" if some table has no such column.
	loneColumns map[string]bool
	// loose has the labels that may be a status, and whether they look like one.
	loose map[string]bool
	// makesKeys says that some table does not spell its series out, as an export does.
	makesKeys bool
	rivals    []Rival
}

type namedLayout struct {
	*layout
	table string
}

// NewRoles returns Roles that know no table.
func NewRoles() *Roles {
	return &Roles{
		labels: make(map[string]string), values: make(map[string]string), unreadable: make(map[string]string),
		unknown: make(map[string]namedLayout), named: make(map[string]error), loose: make(map[string]bool),
		titled: make(map[string]*titledTable), loneColumns: make(map[string]bool),
	}
}

// Add fails if a column has one role in one of the tables so far, and another role in another.
func (roles *Roles) Add(table string, r *Reader) error {
	l := r.layout
	for _, c := range l.unknown {
		roles.unknown[c.name] = namedLayout{l, table}
	}
	roles.noteLoose(l)
	roles.noteRivals(table, l)
	roles.makesKeys = roles.makesKeys || l.allLabels == nil
	roles.noteNamed(table, l)
	roles.lastTitled = l.asTitled(table)
	if err := roles.checkColumnLabel(table, l); err != nil {
		return err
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

// noteLoose finds the columns that may be a status. One that is empty here may have been a label in an earlier file.
func (roles *Roles) noteLoose(l *layout) {
	for _, c := range l.columns {
		looksSo := slices.Contains(l.labels, c) && c.mayBeStatus()
		isUnknown := slices.Contains(l.unknown, c) && !l.saysWhose(c)
		if !c.given && (looksSo || isUnknown || l.namesNumbered(c) || c.content == empty && !c.namesID() && !c.namesThing()) {
			roles.loose[c.name] = roles.loose[c.name] || looksSo
		}
	}
}

func (roles *Roles) noteNamed(table string, l *layout) {
	for _, c := range l.columns {
		if c.given {
			roles.named[strings.ToLower(c.name)] = nil
		}
	}
	for _, c := range l.missing {
		name := strings.ToLower(strings.TrimSpace(c.name))
		if _, ok := roles.named[name]; !ok {
			roles.named[name] = fmt.Errorf("%s: %w", table, c.err)
		}
	}
}

// CheckNamed fails if a flag names a column that none of the tables has.
func (roles *Roles) CheckNamed() (err error) {
	for _, name := range slices.Sorted(maps.Keys(roles.named)) {
		err = cmp.Or(err, roles.named[name])
	}
	return err
}

// noteRivals joins those of tables that are alike, so that one query serves a whole folder.
func (roles *Roles) noteRivals(table string, l *layout) {
	for _, r := range l.rivals {
		isAlike := func(other Rival) bool {
			return other.id == r.id && other.nameLabel == r.nameLabel && slices.Equal(other.Ignored, r.Ignored)
		}
		if at := slices.IndexFunc(roles.rivals, isAlike); at >= 0 {
			maps.Copy(roles.rivals[at].names, r.names)
		} else {
			r.table = table
			roles.rivals = append(roles.rivals, r)
		}
	}
}

// Rivals returns the other ways to read the tables, which the caller must look for in the cluster.
func (roles *Roles) Rivals() []Rival { return roles.rivals }

// checkColumnLabel fails if the series of one table would get the label ColumnLabel, and those of another would not.
func (roles *Roles) checkColumnLabel(table string, l *layout) error {
	lone := ""
	switch hasName := l.Labels[metricName] != "" || slices.ContainsFunc(l.labels, called(metricName)); {
	case !hasName || l.slots != nil:
	case len(l.values) > 1:
		roles.several = table
	case l.values[0].word != "value":
		roles.alone, lone = table, l.values[0].name
	}
	roles.loneColumns[lone] = true
	if roles.alone == "" || roles.several == "" {
		return nil
	}
	return fmt.Errorf("%s has several columns of readings, which the label %q tells apart, and %s has one, whose series would lack it; "+
		"import that one by itself, with --label %[2]s=NAME", roles.several, ColumnLabel, roles.alone)
}

// MakesKeys reports whether the series of some table follow from its columns.
func (roles *Roles) MakesKeys() bool { return roles.makesKeys }

// CountsColumns reports whether the number of columns of readings has decided if series have the ColumnLabel.
func (roles *Roles) CountsColumns() bool { return roles.alone != "" || roles.several != "" }

// MayLackColumn reports whether some series without the ColumnLabel may be of the column with this name.
func (roles *Roles) MayLackColumn(name string) bool {
	return roles.loneColumns[name] || roles.loneColumns[""]
}

// MixesColumns reports whether no one value of the ColumnLabel would fit all the tables.
func (roles *Roles) MixesColumns() bool { return len(roles.loneColumns) > 1 }

// MayBeStatus reports whether a label may say how good readings are, so that their correction would have another.
func (roles *Roles) MayBeStatus(label string) bool {
	return roles.HasStatusColumn(label) || roles.labels[label] == "" && nameOf(label).isStatus()
}

// NamesVersion reports whether a label sets readings apart from the measured ones, which they so cannot correct.
func NamesVersion(label string) bool { return nameOf(label).is(versions) }

// HasLabel reports whether a column of the tables gives a label.
func (roles *Roles) HasLabel(label string) bool { return roles.labels[label] != "" }

// HasStatusColumn is MayBeStatus for the columns of the tables.
func (roles *Roles) HasStatusColumn(label string) bool {
	_, ok := roles.loose[label]
	return ok
}

// LooksLikeStatus reports whether the name or the cells of an unknown label are those of a status.
func (roles *Roles) LooksLikeStatus(label string) bool { return roles.loose[label] }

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

// IsUnknown reports whether a label is one of the Unknown.
func (roles *Roles) IsUnknown(label string) bool { return roles.unknown[label].layout != nil }

// AskAbout returns the error for one of the Unknown labels that changes within a series.
func (roles *Roles) AskAbout(label string, within series.Key) error {
	l := roles.unknown[label]
	return l.askAbout(fmt.Sprintf("%s: the column %.60q changes within the series %.200v. It may name series, "+
		"or be a status or the id of a row, which as a label would cut the series up", l.table, label, within), nil)
}
