package upload

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/mapping"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Two series are kin if one may hold a correction of the other's readings. A strictness says
// how far a label may differ between them.
type strictness int

const (
	mustEqual strictness = iota
	mayLack
	mayDiffer
)

func (j *importJob) strictness(label string) strictness {
	value, isStated := j.Mapping.Labels[label]
	switch {
	case j.NewSeries || label == "__name__":
		return mustEqual
	case label == mapping.ColumnLabel:
		return mayLack
	case value != "":
		return mustEqual
	case isStated || j.roles.MayBeStatus(label) || j.Replace && j.roles.IsUnknown(label):
		return mayDiffer
	case j.Replace: // a correction may have fewer columns, or more
		return mayLack
	}
	return mustEqual
}

// areKin lets only one of two series lack labels. If each has one that the other lacks, they are of different things.
func (j *importJob) areKin(own, saved map[string]string) bool {
	if lone, column := j.roles.LoneColumn(), saved[mapping.ColumnLabel]; own[mapping.ColumnLabel] == "" && lone != "" && column != "" && column != lone {
		return false
	}
	return j.within(own, saved, mayLack) && j.within(saved, own, mayDiffer) || j.within(own, saved, mayDiffer) && j.within(saved, own, mayLack)
}

// within reports whether b has the labels of a, but for those that may differ. It may lack those from a strictness on.
func (j *importJob) within(a, b map[string]string, lacking strictness) bool {
	for name, value := range a {
		if value == b[name] {
			continue
		}
		if s := j.strictness(name); s != mayDiffer && (s < lacking || b[name] != "") {
			return false
		}
	}
	return true
}

// flagsToKin returns the flags that give s the labels of its kin.
func (s *comparedSeries) flagsToKin() (flags []string) {
	wanted := make(map[string]string)
	for name := range s.labels {
		wanted[name] = ""
	}
	maps.Copy(wanted, s.kin.Map())
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		if wanted[name] == "" {
			flags = append(flags, "--drop-label", name)
		} else if wanted[name] != s.labels[name] {
			flags = append(flags, "--label", name+"="+wanted[name])
		}
	}
	return flags
}

func (c *comparison) askAboutKin() error {
	s := c.doubled
	q := &mapping.Question{Reason: fmt.Sprintf("the table gives %.300v where the cluster has %.300v. "+
		"If they are one series, its readings would be cut up or count twice", s.key, s.kin)}
	// Several columns cannot all lose the label that tells them apart.
	losesColumn := s.labels[mapping.ColumnLabel] != "" && len(s.kin.Get(mapping.ColumnLabel)) == 0
	if losesColumn {
		q.Hint = "To continue the saved series, name its column alone with --value-column."
	} else if c.isUniform {
		flags := s.flagsToKin()
		if !c.Replace && c.overlaps {
			flags = append(flags, "--replace")
		}
		q.Choices = append(q.Choices, mapping.Choice{Meaning: "into the saved series", Flags: flags})
	}
	q.Choices = append(q.Choices, asNewSeries())
	return q
}

func asNewSeries() mapping.Choice {
	return mapping.Choice{Meaning: "as series of their own", Flags: []string{"--new-series"}}
}

// A kinIndex finds the series of a batch that agree with a saved one in the labels that both must have.
type kinIndex struct {
	batch []*comparedSeries
	// shared are the labels that all of the batch have, and that no kin has with another value.
	shared []string
	// byNames has an index for each subset of shared that some saved series has.
	byNames map[string]map[string][]*comparedSeries
}

func newKinIndex(batch []*comparedSeries, shared []string) *kinIndex {
	return &kinIndex{batch, shared, make(map[string]map[string][]*comparedSeries)}
}

func (x *kinIndex) find(saved map[string]string) []*comparedSeries {
	names := slices.DeleteFunc(slices.Clone(x.shared), func(name string) bool { return saved[name] == "" })
	values := func(labels map[string]string) string {
		var key series.Key
		for _, name := range names {
			key = series.AppendField(key, labels[name])
		}
		return string(key)
	}
	subset := strings.Join(names, "\x00")
	index := x.byNames[subset]
	if index == nil {
		index = make(map[string][]*comparedSeries)
		for _, s := range x.batch {
			key := values(s.labels)
			index[key] = append(index[key], s)
		}
		x.byNames[subset] = index
	}
	return index[values(saved)]
}
