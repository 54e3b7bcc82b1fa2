package write

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A leaseScope is the scope of a lease, ready to be compared with others.
type leaseScope struct {
	scope  wire.Scope
	filter selector.Filter
	keys   map[string]bool
	bytes  int
}

func claimOf(scope wire.Scope) leaseScope {
	c := leaseScope{scope: scope, keys: make(map[string]bool, len(scope.Keys)), bytes: weightOf(scope)}
	for _, key := range scope.Keys {
		c.keys[string(key)] = true
	}
	var err error
	if c.filter, err = selector.Compile(withoutPatterns(scope.Selectors)); err != nil || len(scope.Selectors)+len(scope.Keys) == 0 {
		return leaseScope{bytes: maxLeasedBytes} // it runs alone
	}
	return c
}

// withoutPatterns widens selectors to those that cost nothing to compile.
func withoutPatterns(selectors []selector.Selector) (wider []selector.Selector) {
	for _, s := range selectors {
		wider = append(wider, slices.DeleteFunc(slices.Clone(s), func(m selector.Matcher) bool {
			return m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp
		}))
	}
	return wider
}

// weightOf returns what a scope takes of maxLeasedBytes.
func weightOf(scope wire.Scope) (bytes int) {
	for _, key := range scope.Keys {
		bytes += len(key)
	}
	for _, matcher := range slices.Concat(scope.Selectors...) {
		bytes += len(matcher.Name) + len(matcher.Value)
	}
	return max(bytes, minLeaseBytes)
}

// mayMeet reports whether some sample could be in both.
func (c leaseScope) mayMeet(other leaseScope) bool {
	if c.scope.End < other.scope.Start || other.scope.End < c.scope.Start {
		return false
	}
	return !c.filter.Excludes(other.filter) || slices.ContainsFunc(c.scope.Keys, other.has) || slices.ContainsFunc(other.scope.Keys, c.filter.Matches)
}

func (c leaseScope) has(key series.Key) bool { return c.keys[string(key)] || c.filter.Matches(key) }
