// Package selector parses PromQL series selectors and matches keys against them.
package selector

import (
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Matcher is one condition on a label, in the uncompiled form that travels down the tree.
type Matcher struct {
	Type        labels.MatchType
	Name, Value string
}

// A Selector picks the series that meet all its matchers.
type Selector []Matcher

// Everything selects every series, also those without a name, which PromQL cannot say.
const Everything = "*"

// Parse reads PromQL selectors, or Everything. As in Prometheus, each needs a
// matcher that refuses the empty string.
func Parse(texts ...string) ([]Selector, error) {
	selectors := make([]Selector, len(texts))
	for i, text := range texts {
		if text == Everything {
			continue
		}
		matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(text)
		if err != nil {
			return nil, fault.New(fault.BadRequest, "selector %.200q: %v", text, err)
		}
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") }) {
			return nil, fault.New(fault.BadRequest, "selector %.200q needs a matcher that refuses the empty string", text)
		}
		for _, m := range matchers {
			selectors[i] = append(selectors[i], Matcher{m.Type, m.Name, m.Value})
		}
	}
	return selectors, nil
}

// A Filter is a compiled list of selectors. It picks the series that any of them
// picks. A selector with no matchers picks every series.
type Filter [][]*labels.Matcher

// Compile prepares selectors for matching.
func Compile(selectors []Selector) (Filter, error) {
	filter := make(Filter, len(selectors))
	for i, s := range selectors {
		for _, m := range s {
			compiled, err := labels.NewMatcher(m.Type, m.Name, m.Value)
			if err != nil {
				return nil, fault.New(fault.BadRequest, "matcher on %.64q: %v", m.Name, err)
			}
			filter[i] = append(filter[i], compiled)
		}
	}
	return filter, nil
}

// Matches reports whether f picks the series.
func (f Filter) Matches(key series.Key) bool {
	return slices.ContainsFunc(f, func(matchers []*labels.Matcher) bool { return MatchesAll(matchers, key) })
}

// MatchesAll reports whether the series meets every matcher.
func MatchesAll(matchers []*labels.Matcher, key series.Key) bool {
	for _, m := range matchers {
		// A matcher does not keep its argument, so the value needs no copy.
		if value := key.Get(m.Name); !m.Matches(unsafe.String(unsafe.SliceData(value), len(value))) {
			return false
		}
	}
	return true
}
