// Package selector parses PromQL series selectors and matches keys against them.
package selector

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/base/fault"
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
			return nil,
				fault.New(fault.BadRequest, "selector %.200q needs a matcher that refuses the empty string", text)
		}
		for _, m := range matchers {
			selectors[i] = append(selectors[i], Matcher{m.Type, m.Name, m.Value})
		}
	}
	return selectors, nil
}
