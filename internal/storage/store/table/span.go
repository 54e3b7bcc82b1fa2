package table

import (
	"bytes"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// nameField starts nearly every key. Only those with a label such as "Zone" come before.
var nameField = series.AppendField(nil, "__name__")

// A span is where a filter's metrics lie among the keys from nameField on. It spares
// a query the other metrics of a store. The zero value rules nothing out.
type span struct{ from, before series.Key }

// spanOf returns the span from the least metric that filter names to the greatest.
func spanOf(filter selector.Filter) span {
	var names []string
	for _, matchers := range filter {
		i := slices.IndexFunc(matchers, func(m *selector.Compiled) bool {
			return m.Name == "__name__" && required(m) != nil
		})
		if i < 0 {
			return span{}
		}
		names = append(names, required(matchers[i])...)
	}
	if len(names) == 0 {
		return span{}
	}
	s := span{
		from:   series.AppendField(slices.Clone(nameField), slices.Min(names)),
		before: series.AppendField(slices.Clone(nameField), slices.Max(names)),
	}
	s.before[len(s.before)-1]++ // the field's end
	return s
}

// required returns the values of which a series must have one to satisfy m, or nil if m is not of that kind.
func required(m *selector.Compiled) []string {
	switch {
	case m.Matches(""):
		return nil
	case m.Type == labels.MatchEqual:
		return []string{m.Value}
	case m.Type == labels.MatchRegexp && len(m.SetMatches()) > 0:
		return m.SetMatches()
	default:
		return nil
	}
}

// ahead reports whether nothing is selected between key and from.
func (s span) ahead(key series.Key) bool {
	return bytes.Compare(key, s.from) < 0 && bytes.Compare(key, nameField) >= 0
}

// behind reports whether nothing is selected from key on.
func (s span) behind(key series.Key) bool {
	return s.before != nil && bytes.Compare(key, s.before) >= 0
}
