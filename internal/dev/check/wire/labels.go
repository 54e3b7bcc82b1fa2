// Package wire speaks Sluice's public formats. It is written from the manual, and shares no code with the
// product, so that a mistake in one shows up against the other.
//
// It is strict wherever the manual is. For example, [ParseLine] refuses a line of ndjson that is not exact JSON, and a
// [Digest] computes a trailer's checksum from the samples alone.
package wire

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
)

// A Label is a name with its value.
type Label struct{ Name, Value string }

// Labels name a series. They are sorted by name.
type Labels []Label

// FromMap returns the labels of a map.
func FromMap(m map[string]string) Labels {
	labels := make(Labels, 0, len(m))
	for _, name := range slices.Sorted(maps.Keys(m)) {
		labels = append(labels, Label{name, m[name]})
	}
	return labels
}

// Compare gives the order of series: bytewise, pair by pair, a prefix first.
func (l Labels) Compare(other Labels) int {
	return slices.CompareFunc(l, other, func(a, b Label) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Value, b.Value))
	})
}

// Get returns a label's value, which is empty if the label is absent.
func (l Labels) Get(name string) string {
	for _, label := range l {
		if label.Name == name {
			return label.Value
		}
	}
	return ""
}

// MarshalJSON writes the labels as an object.
func (l Labels) MarshalJSON() ([]byte, error) {
	m := make(map[string]string, len(l))
	for _, label := range l {
		m[label.Name] = label.Value
	}
	return json.Marshal(m)
}

// UnmarshalJSON reads an object of labels, or null.
func (l *Labels) UnmarshalJSON(data []byte) error {
	var m map[string]string
	if err := json.Unmarshal(data, &m); err != nil || m == nil {
		return err
	}
	*l = FromMap(m)
	return nil
}

func (l Labels) String() string {
	text, _ := l.MarshalJSON() // a map of strings always encodes
	return string(text)
}
