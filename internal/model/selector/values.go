package selector

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
)

// Values returns values, none of them empty, of which every series that s picks has one in the given label.
// It returns nil unless a matcher spells them out, as device="a" and device=~"a|b" do.
func (s Selector) Values(label string) (fewest []string) {
	for _, m := range s {
		var values []string
		switch {
		case m.Name != label:
		case m.Type == labels.MatchEqual:
			values = []string{m.Value}
		case m.Type == labels.MatchRegexp:
			values = alternatives(m.Value)
		}
		// The empty value stands for the series that lack the label.
		if len(values) > 0 && !slices.Contains(values, "") && (fewest == nil || len(values) < len(fewest)) {
			fewest = values
		}
	}
	return fewest
}

const operators = `\.+*?()[]{}^$`

// listBody returns the a|b of a pattern that only lists values: a|b, or (a\.1|b) as Grafana writes it.
func listBody(pattern string) (body string, isList bool) {
	if !strings.ContainsAny(pattern, operators) {
		return pattern, true
	}
	if strings.ContainsRune(pattern, utf8.RuneError) { // which also matches bytes that are not UTF-8
		return "", false
	}
	body = strings.TrimSuffix(strings.TrimPrefix(pattern, "^"), "$")
	if inner, isGroup := strings.CutSuffix(body, ")"); isGroup && strings.HasPrefix(inner, "(") {
		body = strings.TrimPrefix(inner[1:], "?:")
	}
	for i := 0; i < len(body); i++ {
		if body[i] == '\\' && i+1 < len(body) && strings.IndexByte(operators+"|-/: ", body[i+1]) >= 0 {
			i++
		} else if strings.IndexByte(operators, body[i]) >= 0 {
			return "", false
		}
	}
	return body, true
}

// isList reports whether pattern only lists values. Such a one is neither parsed nor compiled.
func isList(pattern string) bool {
	_, isList := listBody(pattern)
	return isList
}

// alternatives returns the values that pattern lists, or nil if it is no list.
func alternatives(pattern string) []string {
	body, isList := listBody(pattern)
	if !isList {
		return nil
	}
	if !strings.Contains(body, `\`) {
		return strings.Split(body, "|")
	}
	texts := make([]string, 0, strings.Count(body, "|")+1)
	var text []byte
	for i := 0; i < len(body); i++ {
		switch body[i] {
		case '|':
			texts, text = append(texts, string(text)), text[:0]
		case '\\':
			i++
			fallthrough
		default:
			text = append(text, body[i])
		}
	}
	return append(texts, string(text))
}
