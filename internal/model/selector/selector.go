// Package selector parses PromQL series selectors and matches keys against them.
package selector

import "github.com/prometheus/prometheus/model/labels"

// A Matcher is one condition on a label, in the uncompiled form that travels down the tree.
type Matcher struct {
	Type        labels.MatchType
	Name, Value string
}

func (m Matcher) isRegexp() bool {
	return m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp
}

func (m Matcher) isNegated() bool {
	return m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp
}

// A Selector picks the series that meet all its matchers.
type Selector []Matcher

// Everything selects every series, also those without a name, which PromQL cannot say.
const Everything = "*"
