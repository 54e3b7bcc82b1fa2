package selector

import (
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A Scope is the set of series that exist for a client. It comes from the client's token, and a proxy may narrow it.
// A Scope does not change. The zero Scope is not stated, and holds no series, so a caller that forgets it sees nothing.
type Scope struct {
	// anyOf has one selector without matchers if the scope is unlimited.
	anyOf []Selector
}

// Unlimited returns the scope that holds every series.
func Unlimited() Scope { return Scope{anyOf: []Selector{nil}} }

// IsStated reports whether s is not the zero Scope.
func (s Scope) IsStated() bool { return len(s.anyOf) > 0 }

// IsUnlimited reports whether s holds every series.
func (s Scope) IsUnlimited() bool { return len(s.anyOf) == 1 && len(s.anyOf[0]) == 0 }

// And returns the scope of the series in s that any of the selectors picks.
func (s Scope) And(selectors ...Selector) Scope { return Scope{anyOf: s.Narrow(selectors)} }

// Narrow returns selectors for the series in s that any of the given ones picks. Each begins with a given one's matchers.
func (s Scope) Narrow(selectors []Selector) []Selector {
	if s.IsUnlimited() {
		return selectors
	}
	narrowed := make([]Selector, 0, len(selectors)*len(s.anyOf))
	for _, asked := range selectors {
		for _, allowed := range s.anyOf {
			narrowed = append(narrowed, slices.Concat(asked, allowed))
		}
	}
	return narrowed
}

// Selectors returns those of which a series in s meets at least one. The caller must not change them.
func (s Scope) Selectors() []Selector { return s.anyOf }

// String returns the whole scope as text. Scopes with the same text hold the same series, so it serves in the key of a cache.
func (s Scope) String() string {
	texts := make([]string, len(s.anyOf))
	for i, allowed := range s.anyOf {
		matchers := make([]string, len(allowed))
		for j, m := range allowed {
			matchers[j] = fmt.Sprintf("%s%s%q", series.QuoteName(m.Name), m.Type, m.Value)
		}
		texts[i] = "{" + strings.Join(matchers, ",") + "}"
	}
	return strings.Join(texts, " or ")
}
