package upload

import (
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
	case j.roles.HasStatusColumn(label): // even if a flag overrules its cells, which may not suit every series
		return mayDiffer
	case mapping.NamesVersion(label) && (value != "" || j.roles.HasLabel(label)):
		return mustEqual
	case value == "" && (isStated || j.roles.MayBeStatus(label) || j.Replace && j.roles.IsUnknown(label)):
		return mayDiffer
	case j.Replace: // a correction may have fewer columns, or more
		return mayLack
	}
	return mustEqual
}

// areKin lets only one of two series lack labels. If each has one that the other lacks, they are of different things.
func (j *importJob) areKin(own, saved map[string]string) bool {
	if column := saved[mapping.ColumnLabel]; own[mapping.ColumnLabel] == "" && column != "" && !j.roles.MayLackColumn(column) {
		return false
	}
	if own["__name__"] != saved["__name__"] {
		return false
	}
	return j.within(own, saved, mayLack) && j.within(saved, own, mayDiffer) || j.within(own, saved, mayDiffer) && j.within(saved, own, mayLack)
}

// within reports whether b has the labels of a in any case, but for those that may differ. It may lack those from a strictness on.
func (j *importJob) within(a, b map[string]string, lacking strictness) bool {
	for name, value := range a {
		if value == b[name] || !j.NewSeries && strings.EqualFold(value, b[name]) {
			continue
		}
		if s := j.strictness(name); s != mayDiffer && (s < lacking || b[name] != "") {
			return false
		}
	}
	return true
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
			key = series.AppendField(key, strings.ToLower(labels[name]))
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
