package upload

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/format/mapping"
)

// A doubling sums up the series of the input that have a kin in their place. Its zero value has none.
type doubling struct {
	// first is the first of them, and isUniform says that all differ from their kin alike.
	first     *comparedSeries
	isUniform bool
	// inPlace is nil until a series of the input is found saved under its own labels.
	// It then has the labels of all such series, with "" where they differ.
	inPlace map[string]string
	// hasNew says that some series is neither saved nor doubled, so that nothing shows which labels it should have.
	hasNew bool
}

func (d *doubling) add(s *comparedSeries) {
	if s.isSaved {
		d.noteInPlace(s.labels)
	}
	switch {
	case !slices.Contains(s.found, inKin):
		d.hasNew = d.hasNew || !s.isSaved
	case d.first == nil:
		d.first, d.isUniform = s, !s.hasOtherKin
	default:
		isOneToOne := !s.hasOtherKin && bytes.Equal(s.kin, d.first.kin) == bytes.Equal(s.key, d.first.key)
		d.isUniform = d.isUniform && isOneToOne && maps.Equal(s.changesToKin(), d.first.changesToKin())
	}
}

func (d *doubling) noteInPlace(labels map[string]string) {
	if d.inPlace == nil {
		d.inPlace = maps.Clone(labels)
	}
	for name := range changes(d.inPlace, labels) {
		d.inPlace[name] = ""
	}
}

// remedy returns the changes of labels that take each doubled series to its kin, or nil.
// A flag holds for the whole input, so they must not move a series that is in its place.
func (d *doubling) remedy() map[string]string {
	wanted := d.first.changesToKin()
	for name, value := range wanted {
		if held, ok := d.inPlace[name]; d.inPlace != nil && (held != value || ok && value == "") {
			return nil
		} else if d.hasNew && name != mapping.ColumnLabel {
			return nil
		}
	}
	if !d.isUniform {
		return nil
	}
	return wanted
}

func (s *comparedSeries) changesToKin() map[string]string { return changes(s.labels, s.kin.Map()) }

// changes returns the labels that turn one set into another. An empty value drops one.
func changes(from, to map[string]string) map[string]string {
	changed := make(map[string]string)
	for name := range from {
		changed[name] = ""
	}
	maps.Copy(changed, to)
	maps.DeleteFunc(changed, func(name, value string) bool { return from[name] == value })
	return changed
}

func (c *comparison) askAboutKin() error {
	s := c.doubled.first
	q := &mapping.Question{Choices: []mapping.Choice{asNewSeries()}, Reason: fmt.Sprintf("the table gives %.300v where the cluster has %.300v. "+
		"If they are one series, its readings would be cut up or count twice", s.key, s.kin)}
	column, changesColumn := s.changesToKin()[mapping.ColumnLabel]
	switch remedy := c.doubled.remedy(); {
	case changesColumn && column == "": // several columns cannot all lose the label that tells them apart
		q.Hint = "To continue the saved series, name its column alone with --value-column."
	case changesColumn && c.roles.MixesColumns():
		q.Hint = "To continue the saved series, import each table by itself."
	case remedy == nil:
		q.Hint = "No flag takes every row to its saved series. To correct those, import their rows apart from the others, " +
			"or first remove the old readings with `sluice delete`."
	case c.undoesFlag(remedy):
		q.Hint = "To correct the saved series, give no --label that they lack."
	case c.overlaps && (!c.Replace || c.renames(remedy)): // it may be no correction, so what overwrites comes last
		flags := labelFlags(remedy)
		if !c.Replace {
			flags = append(flags, "--replace")
		}
		q.Choices = append(q.Choices, mapping.Choice{Meaning: "into the saved series, overwriting their readings", Flags: flags})
	default:
		q.Choices = slices.Insert(q.Choices, 0, mapping.Choice{Meaning: "into the saved series", Flags: labelFlags(remedy)})
	}
	return q
}

func (c *comparison) undoesFlag(changed map[string]string) bool {
	for name := range changed {
		if c.Mapping.Labels[name] != "" {
			return true
		}
	}
	return false
}

// renames reports whether the changes overrule a column that may name things, as fuel does.
func (c *comparison) renames(changed map[string]string) bool {
	for name := range changed {
		if c.roles.IsUnknown(name) && !c.roles.LooksLikeStatus(name) {
			return true
		}
	}
	return false
}

// labelFlags spells changes of labels.
func labelFlags(changed map[string]string) (flags []string) {
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		if changed[name] == "" {
			flags = append(flags, "--drop-label", name)
		} else {
			flags = append(flags, "--label", name+"="+changed[name])
		}
	}
	return flags
}

func asNewSeries() mapping.Choice {
	return mapping.Choice{Meaning: "as series of their own, which count beside any others", Flags: []string{"--new-series"}}
}
