package selector

import (
	"slices"
	"strings"
)

// Split returns selectors that pick the same series as f. Where an expression has too many states for a dfa,
// as .*a.*b.*|.*c.*d.*|... soon has, each of its alternatives gets a selector of its own, or a matcher if it is negated.
// That copies the other matchers, and so is done only until the copies take maxBytes.
func (f Filter) Split(maxBytes int) (selectors []Selector) {
	const matcherBytes = 256
	for _, matchers := range f {
		s, others := make(Selector, len(matchers)), 0
		for i, m := range matchers {
			s[i], others = m.Matcher, others+matcherBytes+len(m.Name)+len(m.Value)
		}
		at := slices.IndexFunc(matchers, func(m *Compiled) bool { return m.nfa != nil })
		if at < 0 {
			selectors = append(selectors, s)
			continue
		}
		before, choices, after := cutChoices(s[at].Value)
		choices = openGroups(choices)
		copies := len(choices) * (others - len(s[at].Value) + len(before) + len(after))
		if copies > maxBytes {
			selectors = append(selectors, s)
			continue
		}
		maxBytes -= copies
		parts := make([]Matcher, len(choices))
		for i, choice := range choices {
			parts[i] = Matcher{s[at].Type, s[at].Name, before + choice + after}
		}
		selectors = append(selectors, s.replace(at, parts)...)
	}
	return selectors
}

// replace puts the parts of a matcher in its place. A value must match one of them, or none if they are negated.
func (s Selector) replace(at int, parts []Matcher) (selectors []Selector) {
	if s[at].isNegated() {
		return []Selector{slices.Concat(s[:at], parts, s[at+1:])}
	}
	for i := range parts {
		selectors = append(selectors, slices.Concat(s[:at], parts[i:i+1], s[at+1:]))
	}
	return selectors
}

// openGroups also cuts the choices that are just a group, as the first of (?i:a|b)|c is.
func openGroups(choices []string) (opened []string) {
	if len(choices) == 1 { // it could not be cut
		return choices
	}
	for _, choice := range choices {
		before, inner, after := cutChoices(choice)
		if after != ")" || len(before) != groupStartBytes(choice) {
			opened = append(opened, choice)
			continue
		}
		for _, part := range inner {
			opened = append(opened, before+part+after)
		}
	}
	return opened
}

// cutChoices cuts a well-formed pattern so that it matches what any before+choice+after does. The choices are its
// alternatives, or else those of the outer group that has most. If it cannot be cut, the only one is the whole pattern.
func cutChoices(pattern string) (before string, choices []string, after string) {
	// Each list has the places around some alternatives: before the first, between them, and after the last.
	var whole, group, best []int
	depth := 0
	for rest := pattern; rest != ""; {
		at := len(pattern) - len(rest)
		var token string
		token, rest = cutToken(rest)
		switch isFlags := token == "?" && pattern[at] == '('; {
		case isFlags && at == 0:
			before = pattern[:len(pattern)-len(rest)]
		case isFlags, token == `\Q`: // flags reach into later alternatives, and either may stand between a group and its repeat
			return "", []string{pattern}, ""
		case token == "(":
			if depth++; depth == 1 {
				group = []int{at + groupStartBytes(pattern[at:]) - 1}
			}
		case token == ")":
			isRepeated := rest != "" && strings.ContainsAny(rest[:1], "*+?{")
			if depth--; depth == 0 && !isRepeated && len(group) >= len(best) {
				best = append(group, at) //nolint:gocritic // the next group gets a list of its own
			}
		case token == "|" && depth == 0:
			whole = append(whole, at)
		case token == "|" && depth == 1:
			group = append(group, at)
		}
	}
	if whole != nil || best == nil {
		best = slices.Concat([]int{len(before) - 1}, whole, []int{len(pattern)})
	}
	for i, end := range best[1:] {
		choices = append(choices, pattern[best[i]+1:end])
	}
	return pattern[:best[0]+1], choices, pattern[best[len(best)-1]:]
}

// groupStartBytes returns the length of the (, (?i: or (?P<name> that text starts with.
func groupStartBytes(text string) int {
	if !strings.HasPrefix(text, "(?") {
		return 1
	}
	return strings.IndexAny(text, ":>") + 1
}
