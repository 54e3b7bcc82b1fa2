package promql

import (
	"bytes"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
)

// metadata is the labels that go when an operation drops a series' name, in order.
var metadata = []string{model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel}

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
func (g grouping) dropsName() bool {
	return !slices.ContainsFunc(metadata, func(name string) bool {
		return slices.Contains(g.Labels, name) != g.Without
	})
}

// apply appends the labels of key that g keeps.
func (g grouping) apply(dst, key series.Key) series.Key {
	for unseen := len(g.Labels); len(key) > 0 && unseen > 0; {
		name, rest := key.CutField()
		_, rest = rest.CutEncodedField()
		listed := slices.ContainsFunc(g.Labels, func(l string) bool { return l == string(name) })
		if listed {
			unseen--
		}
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

// A relabel is label_replace or label_join. The zero value drops the name.
type relabel struct {
	Target  string   `json:",omitempty"`
	Sources []string `json:",omitempty"`
	// Text is the replacement if there is a Pattern, and otherwise the separator.
	Text    string `json:",omitempty"`
	Pattern string `json:",omitempty"`

	compiled *regexp.Regexp
	value    []byte
	result   series.Key
}

func (r *relabel) dropsName() bool { return r.Target == "" }

// apply returns the new key, which is valid until the next call.
func (r *relabel) apply(key series.Key) (_ series.Key, err error) {
	switch {
	case r.dropsName():
		r.result = withoutName.apply(r.result[:0], key)
		return r.result, nil
	case r.Pattern == "":
		r.join(key)
	default:
		if matched, err := r.replace(key); !matched {
			return key, err
		}
	}
	r.result, err = setLabel(r.result[:0], key, r.Target, r.value)
	return r.result, err
}

func (r *relabel) join(key series.Key) {
	r.value = r.value[:0]
	for i, name := range r.Sources {
		if i > 0 {
			r.value = append(r.value, r.Text...)
		}
		r.value = append(r.value, key.Get(name)...)
		if len(r.value) > series.MaxLabelBytes {
			return // setLabel refuses it
		}
	}
}

func (r *relabel) replace(key series.Key) (matched bool, err error) {
	if r.compiled == nil {
		if r.compiled, err = regexp.Compile(r.Pattern); err != nil {
			return false, err
		}
	}
	source := key.Get(r.Sources[0])
	match := r.compiled.FindSubmatchIndex(source)
	if match == nil {
		return false, nil
	}
	template := []byte(r.Text)
	if copies := bytes.Count(template, []byte("$")); copies*len(source) > maxExpansionBytes {
		return false, fault.New(fault.BadRequest, "label_replace: %d references to a value of %d bytes are too many",
			copies, len(source))
	}
	r.value = r.compiled.Expand(r.value[:0], template, source, match)
	return true, nil
}

// maxExpansionBytes bounds a replacement before its length is known.
const maxExpansionBytes = 8 * series.MaxLabelBytes

func relabelAll(relabels []*relabel, key series.Key) (_ series.Key, err error) {
	for _, r := range relabels {
		if key, err = r.apply(key); err != nil {
			return nil, err
		}
	}
	return key, nil
}

// relabeled applies relabels to each column's key.
func relabeled(in columns, relabels ...*relabel) columns {
	return func(emit func(column) error) error {
		return in(func(c column) (err error) {
			if c.key, err = relabelAll(relabels, c.key); err != nil {
				return err
			}
			return emit(c)
		})
	}
}
