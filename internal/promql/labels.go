package promql

import (
	"slices"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
)

// metadata is the labels that go when an operation drops a series' name, in order.
var metadata = []string{model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel}

func isMetadata(name string) bool { return slices.Contains(metadata, name) }

// overlap reports whether two lists have a label in common.
func overlap(a, b []string) bool {
	return slices.ContainsFunc(a, func(name string) bool { return slices.Contains(b, name) })
}

// A grouping keeps some of a series' labels: those listed, or all others.
type grouping struct {
	Without bool     `json:",omitempty"`
	Labels  []string `json:",omitempty"`
}

var (
	allLabels   = grouping{Without: true}
	withoutName = grouping{Without: true, Labels: metadata}
)

// groupingOf returns what by and without, or on and ignoring, mean.
func groupingOf(without bool, labels []string) grouping {
	if without {
		labels = slices.Concat(metadata, labels)
	}
	return grouping{without, labels}
}

func (g grouping) equal(other grouping) bool {
	return g.Without == other.Without && slices.Equal(g.Labels, other.Labels)
}

// dropsName reports whether no key that g gives has a metadata label.
func (g grouping) dropsName() bool { return g.drops(metadata) }

// drops reports whether g keeps none of some labels.
func (g grouping) drops(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		return slices.Contains(g.Labels, name) != g.Without
	})
}

// apply appends the labels of key that g keeps.
func (g grouping) apply(dst, key series.Key) series.Key {
	greatest := ""
	for _, name := range g.Labels {
		greatest = max(greatest, name)
	}
	for len(key) > 0 {
		name, rest := key.CutField()
		if string(name) > greatest { // and so are all that follow
			break
		}
		_, rest = rest.CutEncodedField()
		listed := slices.ContainsFunc(g.Labels, func(l string) bool { return l == string(name) })
		if listed != g.Without {
			dst = append(dst, key[:len(key)-len(rest)]...)
		}
		key = rest
	}
	if g.Without {
		return append(dst, key...)
	}
	return dst
}

// setLabel appends key with one label set, or removed if value is empty.
func setLabel(dst, key series.Key, name string, value []byte) (series.Key, error) {
	for len(key) > 0 {
		label, rest := key.CutLabel()
		found, _ := label.CutField()
		if string(found) == name {
			key = rest
		}
		if string(found) >= name {
			break
		}
		dst, key = append(dst, label...), rest
	}
	if len(value) == 0 {
		return append(dst, key...), nil
	}
	dst = append(series.AppendField(series.AppendField(dst, name), value), key...)
	if len(dst) <= 4*series.MaxLabels && utf8.Valid(value) { // too short to pass any limit
		return dst, nil
	}
	if err := dst.Validate(); err != nil {
		return nil, fault.New(fault.BadRequest, "setting the label %.64q: %v", name, err)
	}
	return dst, nil
}
