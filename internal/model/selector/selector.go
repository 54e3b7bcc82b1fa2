// Package selector parses PromQL series selectors and matches keys against them.
//
// Selectors come from clients, and a short regular expression can compile to megabytes. So parsing compiles nothing,
// [Expand] measures what compiling would take, and a caller reserves that before it makes a [Filter]. A match takes
// time linear in the value.
//
//	selectors, err := scope.Parse(`kw{feeder=~"f1|f2"}`)
//
// A [Scope] limits a client to some series, by rewriting its selectors. Only a Scope parses them, so no code can get a
// request's selectors and forget its scope. [Terms] are what a selector spells out, in the form that a Bloom filter can test.
package selector

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/model/series"
)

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

// String is for people, and cuts long values short.
func (s Selector) String() string {
	matchers := make([]string, len(s))
	for i, m := range s {
		matchers[i] = fmt.Sprintf("%s%s%.200q", series.QuoteName(m.Name), m.Type, m.Value)
	}
	return "{" + strings.Join(matchers, ",") + "}"
}

// Everything selects every series, also those without a name, which PromQL cannot say.
const Everything = "*"

// Written returns selectors that pick the same series, but for generated ones.
func Written(selectors []Selector) (written []Selector) {
	notGenerated := Matcher{Type: labels.MatchNotEqual, Name: series.GeneratedLabel, Value: series.GeneratedValue}
	for _, matchers := range selectors {
		written = append(written, append(slices.Clip(matchers), notGenerated))
	}
	return written
}
