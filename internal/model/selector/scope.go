package selector

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Scope is the set of series that exist for a client. It comes from the client's token, and a proxy may narrow it.
//
// A scope takes effect by rewriting selectors. For a token limited to {region="north"} or {region="east"},
// a read of {feeder="f1"} becomes one of {feeder="f1",region="north"} and {feeder="f1",region="east"}.
// That happens where text becomes selectors, in [Scope.Parse] and promql.Compile. So whatever is derived from them, such
// as a choice of shards or a tally, keeps to the scope without knowing of it, and no other series' samples leave storage.
//
// A Scope does not change. The zero Scope is not stated, and a server refuses a query that has it.
type Scope struct {
	// anyOf has one selector without matchers if the scope is unlimited.
	anyOf []Selector
}

// Unlimited returns the scope that holds every series.
func Unlimited() Scope { return Scope{anyOf: []Selector{nil}} }

// IsStated reports whether s is not the zero Scope.
func (s Scope) IsStated() bool { return len(s.anyOf) > 0 }

// IsLimited reports whether s has any condition.
func (s Scope) IsLimited() bool { return s.IsStated() && len(s.anyOf[0]) > 0 }

// And returns the scope of the series in s that any of the selectors picks. Each selector must have a matcher.
// The result is not stated if s is not, or if there are no selectors.
func (s Scope) And(selectors ...Selector) Scope {
	if !s.IsStated() {
		return s
	}
	return Scope{anyOf: s.Narrow(selectors)}
}

// Narrow returns selectors for the series in s that any of the given ones picks. Each begins with a given one's matchers.
func (s Scope) Narrow(selectors []Selector) (narrowed []Selector) {
	if !s.IsLimited() {
		return selectors
	}
	for _, asked := range selectors {
		for _, allowed := range s.anyOf {
			narrowed = append(narrowed, slices.Concat(asked, allowed))
		}
	}
	return narrowed
}

// Holds reports whether each of the selectors has been narrowed to s.
func (s Scope) Holds(selectors []Selector) bool {
	isOutside := func(asked Selector) bool { return !slices.ContainsFunc(s.anyOf, asked.hasAll) }
	return !s.IsLimited() || !slices.ContainsFunc(selectors, isOutside)
}

// hasAll reports whether s has every matcher of other.
func (s Selector) hasAll(other Selector) bool {
	return !slices.ContainsFunc(other, func(m Matcher) bool { return !slices.Contains(s, m) })
}

// NarrowedSize returns the size that Narrow would give to selectors of the size asked.
func (s Scope) NarrowedSize(asked Size) Size {
	if !s.IsLimited() {
		return asked
	}
	allowed := SizeOf(s.anyOf)
	return Size{
		Selectors: asked.Selectors * allowed.Selectors,
		Matchers:  asked.Matchers*allowed.Selectors + allowed.Matchers*asked.Selectors,
		Bytes:     asked.Bytes*allowed.Selectors + allowed.Bytes*asked.Selectors,
	}
}

// Texts returns the selectors of which a series in s meets at least one, in a form that ParseScope reads.
func (s Scope) Texts() []string {
	texts := make([]string, len(s.anyOf))
	for i, allowed := range s.anyOf {
		matchers := make([]string, len(allowed))
		for j, m := range allowed {
			matchers[j] = fmt.Sprintf("%s%s%+q", series.QuoteName(m.Name), m.Type, m.Value)
		}
		texts[i] = "{" + strings.Join(matchers, ",") + "}"
	}
	return texts
}

// String returns the whole scope as text. Scopes with the same text hold the same series, so it serves in the key of a cache.
func (s Scope) String() string { return strings.Join(s.Texts(), orText) }

const orText = " or "

// alternativeText matches one selector in the result of String. Its names and values may hold braces, within quotes.
var alternativeText = regexp.MustCompile(`\{(?:[^"}]|"(?:[^"\\]|\\.)*")*\}`)

// ScopeFromString returns the limited scope whose String is text. Manifests and servers leave out an unlimited one, so no text means that.
func ScopeFromString(text string) (Scope, error) {
	if text == "" {
		return Unlimited(), nil
	}
	texts := alternativeText.FindAllString(text, -1)
	if strings.Join(texts, orText) != text {
		return Scope{}, fault.New(fault.BadRequest, "the scope %.200q is not a list of selectors", text)
	}
	return ParseScope(texts...)
}

// Within returns the scope of the series that are both in s and in other.
func (s Scope) Within(other Scope) Scope { return s.And(other.anyOf...) }

// Filter compiles s, to tell whether a series is in it.
func (s Scope) Filter() (Filter, error) { return Compile(s.anyOf) }

// Patterns returns the regular expressions in s.
func (s Scope) Patterns() []string { return Patterns(s.anyOf) }

// ParseScope returns the scope of the series that any of the selectors picks. Unlike in a query,
// one may accept the empty string, as {region!="north"} does. But each needs a matcher.
func ParseScope(texts ...string) (s Scope, _ error) {
	for _, text := range texts {
		allowed, _, err := parse(text)
		if err != nil {
			return Scope{}, err
		}
		if len(allowed) == 0 {
			return Scope{}, fault.New(fault.BadRequest, "selector %.200q has no matcher, so it would limit nothing", text)
		}
		s.anyOf = append(s.anyOf, allowed)
	}
	return s, nil
}

// A Size is what limits on selectors count. Bytes are those of the names and values.
type Size struct{ Selectors, Matchers, Bytes int }

// SizeOf returns the size of some selectors together.
func SizeOf(selectors []Selector) Size {
	size := Size{Selectors: len(selectors)}
	for _, s := range selectors {
		for _, m := range s {
			size.Matchers, size.Bytes = size.Matchers+1, size.Bytes+len(m.Name)+len(m.Value)
		}
	}
	return size
}
