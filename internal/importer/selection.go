package importer

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A selection makes selectors that match at least some series: one for each set of label names. Its zero value is ready.
type selection struct {
	// values has, by a set of names, the values of each of those labels.
	values map[string]map[string]map[string]bool
	// size is about that of the selectors.
	size selector.Size
}

func (s *selection) add(key series.Key) {
	var names []byte
	for name := range key.All() {
		names = series.AppendField(names, string(name))
	}
	labels := s.values[string(names)]
	if labels == nil {
		if s.values == nil {
			s.values = make(map[string]map[string]map[string]bool)
		}
		labels = make(map[string]map[string]bool)
		s.values[string(names)] = labels
		s.size.Selectors, s.size.Bytes = s.size.Selectors+1, s.size.Bytes+len(names)
	}
	for name, value := range key.All() {
		if labels[string(name)] == nil {
			labels[string(name)] = make(map[string]bool)
			s.size.Matchers++
		}
		if values := labels[string(name)]; !values[string(value)] {
			values[string(value)], s.size.Bytes = true, s.size.Bytes+len(strconv.Quote(regexp.QuoteMeta(string(value))))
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
