package importer

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A selection makes selectors that match at least some series: one for each set of label names. Its zero value is ready.
type selection struct {
	// values has, by a set of names, the values of each of those labels.
	values map[string]map[string]map[string]bool
	// bytes is about the length of the selectors.
	bytes int
}

func (s *selection) add(key series.Key) {
	var names []byte
	for name := range key.All() {
		names = series.AppendField(names, string(name))
	}
	labels := s.values[string(names)]
	if labels == nil {
		const selectorBytes = 256 // so that the number of selectors is bounded too
		if s.values == nil {
			s.values = make(map[string]map[string]map[string]bool)
		}
		labels = make(map[string]map[string]bool)
		s.values[string(names)], s.bytes = labels, s.bytes+len(names)+selectorBytes
	}
	for name, value := range key.All() {
		if labels[string(name)] == nil {
			labels[string(name)] = make(map[string]bool)
		}
		if values := labels[string(name)]; !values[string(value)] {
			values[string(value)], s.bytes = true, s.bytes+len(strconv.Quote(regexp.QuoteMeta(string(value))))
		}
	}
}

func (s *selection) selectors() (selectors []string) {
	for _, labels := range s.values {
		var matchers []string
		for _, name := range slices.Sorted(maps.Keys(labels)) {
			patterns := slices.Sorted(maps.Keys(labels[name]))
			for i, value := range patterns {
				patterns[i] = regexp.QuoteMeta(value)
			}
			matchers = append(matchers, series.QuoteName(name)+"=~"+strconv.Quote(strings.Join(patterns, "|")))
		}
		selectors = append(selectors, "{"+strings.Join(matchers, ",")+"}")
	}
	slices.Sort(selectors)
	return selectors
}
