package mapping

import (
	"fmt"
	"regexp"
	"strings"
)

// anyText matches any part of a title.
const anyText = "*"

// A title is the lines above a table's header. Import does not interpret them: the user's pattern may take labels
// from them, or a flag may settle them. Otherwise they may say whose the readings are, and the caller must see to it that
// leaving them out merges no series.
type title struct {
	// text has the lines, with " / " between them.
	text    string
	settled bool
	// labels are those that the pattern has taken.
	labels map[string]string
}

func newTitle(lines []string, o Options) (title, error) {
	t := title{text: strings.ToValidUTF8(strings.Join(lines, " / "), "?")}
	_, t.settled = o.Labels[TitleLabel]
	if o.Title == "" {
		return t, nil
	}
	pattern, names, err := parseTitlePattern(o.Title)
	if err != nil {
		return t, err
	}
	match := pattern.FindStringSubmatch(t.text)
	if match == nil && (t.text != "" || names != nil) {
		return t, fmt.Errorf("the title %.200q does not match the mapping's %.200q", t.text, o.Title)
	}
	t.settled, t.labels = true, make(map[string]string)
	for i, name := range names {
		t.labels[name] = strings.TrimSpace(match[i+1])
	}
	return t, nil
}

var titlePatternPart = regexp.MustCompile(`\\.|\*|\{[^{}]+\}|[^\\*{]+|.`)

// parseTitlePattern reads a pattern like "Substation {substation}, *". In it, {NAME} takes text for the label NAME,
// * matches anything, and a backslash makes the next character plain. Letter case does not matter.
func parseTitlePattern(text string) (_ *regexp.Regexp, names []string, _ error) {
	var pattern strings.Builder
	for _, part := range titlePatternPart.FindAllString(text, -1) {
		switch {
		case part == anyText:
			pattern.WriteString(".*")
		case part == "{" || part == `\`:
			return nil, nil, fmt.Errorf(`the pattern %.200q has a lone %s; write \ before it`, text, part)
		case part[0] == '{':
			pattern.WriteString(`(\S.*?)`)
			names = append(names, part[1:len(part)-1])
		default:
			pattern.WriteString(regexp.QuoteMeta(strings.TrimPrefix(part, `\`)))
		}
	}
	compiled, err := regexp.Compile("(?is)^" + pattern.String() + "$")
	return compiled, names, err
}

// quoteTitle returns the pattern that matches only text.
func quoteTitle(text string) string {
	return strings.NewReplacer(`\`, `\\`, "*", `\*`, "{", `\{`, "?", `\?`).Replace(text)
}
