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

// alternatives returns the texts of a pattern such as a|b, or (a\.1|b) as Grafana writes it. For any other pattern
// it returns nil. It compiles nothing, so it needs no more memory than the pattern has, whatever that is.
func alternatives(pattern string) (texts []string) {
	const operators = `\.+*?()|[]{}^$`
	if strings.ContainsRune(pattern, utf8.RuneError) { // which also matches bytes that are not UTF-8
		return nil
	}
	pattern = strings.TrimSuffix(strings.TrimPrefix(pattern, "^"), "$")
	if inner, isGroup := strings.CutSuffix(pattern, ")"); isGroup && strings.HasPrefix(inner, "(") {
		pattern = strings.TrimPrefix(inner[1:], "?:")
	}
	var text []byte
	for i := 0; i < len(pattern); i++ {
		switch c := pattern[i]; {
		case c == '|':
			texts, text = append(texts, string(text)), text[:0]
		case c == '\\' && i+1 < len(pattern) && strings.IndexByte(operators+"-/:", pattern[i+1]) >= 0:
			i++
			text = append(text, pattern[i])
		case strings.IndexByte(operators, c) >= 0:
			return nil
		default:
			text = append(text, c)
		}
	}
	return append(texts, string(text))
}
