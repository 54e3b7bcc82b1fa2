package mapping

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/format/cell"
)

const (
	// anyText matches any part of a title.
	anyText = "*"
	// lineBreak stands between the lines of a title, in messages, labels and patterns.
	lineBreak = " / "
)

// JoinLines puts two parts of a title together. The first may be empty.
func JoinLines(a, b string) string { return strings.TrimPrefix(a+lineBreak+b, lineBreak) }

// A title is the lines above a table's header. Import does not interpret them: the user's pattern may take labels
// from them, or a flag may settle them. Otherwise they may say whose the readings are, and the caller must see to it that
// leaving them out merges no series.
type title struct {
	// text has the lines, with lineBreak between them.
	text    string
	settled bool
	// labels are those that the pattern has taken.
	labels map[string]string
}

// unitSpelling matches what stands under the name of a column of readings or of times: a unit, a format or a zone.
var unitSpelling = regexp.MustCompile(`(?i)^[(\[]?([kmg]?(w|va|var)h?|[km]?[va]|amps?|volts?|hz|pu|%|-|°?[cf]|deg ?[cf]?|m[3³](/h)?|bar|` +
	`units?|local|(utc|gmt)?[-+]\d[\d:]*|utc|gmt|(?-i:[A-Z]{1,2}[ESD]T)|[ymdhst:./ -]*(yy|hh)[ymdhst:./ -]*)[)\]]?$`)

// titleLines returns the lines above the header, and the rows that will be skipped between it and the first time.
// Rows of units are returned apart, with a cell for each column, unless nothing else names the readings.
func (l *layout) titleLines(first head) (lines []string, unitRows [][]string) {
	lines = slices.Clone(l.schema.Title)
	if !l.SkipUntimed || len(first) == 0 || len(l.times.all()) == 0 {
		return lines, nil
	}
	batch, isUnnamed := first[0], len(l.values) == 1 && l.values[0].words.isValue() && l.Labels[metricName] == ""
	for row := range batch.Lines {
		if text := batch.Columns[l.times.all()[0].index].Text(row); cell.IsTime(text) || cell.IsNumber(text) || isSpeltAsRange(text) {
			return lines, unitRows
		}
		var all []string
		for _, c := range filter(l.columns, func(c *column) bool { return !c.folder }) {
			all = append(all, batch.Columns[c.index].Text(row))
		}
		all = append(all, batch.Beyond[row]...)
		cells := slices.DeleteFunc(slices.Clone(all), func(text string) bool { return text == "" })
		if isUnnamed || slices.ContainsFunc(cells, func(text string) bool { return !unitSpelling.MatchString(text) }) {
			lines = append(lines, strings.Join(cells, ", "))
		} else {
			unitRows = append(unitRows, all)
		}
	}
	return l.schema.Title, nil // no row has a time, which is the error to report
}

// newTitle takes the lines of titleLines, of which so many stand above the header. A wildcard covers only those, since a
// line below the header may begin another thing's block.
func newTitle(lines []string, above int, o Options) (title, error) {
	t := title{text: strings.Join(lines, lineBreak)}
	_, t.settled = o.Labels[TitleLabel]
	if t.settled = t.settled || o.Title == anyText; o.Title == "" || o.Title == anyText {
		return t, nil
	}
	pattern, err := parseTitlePattern(o.Title)
	if err != nil {
		return t, err
	}
	text := strings.Join(slices.Concat([]string{strings.Join(lines[:above], "\n")}, lines[above:]), "\r")
	fits := pattern.fits(strings.TrimPrefix(text, "\r"))
	switch {
	case !o.isDecoded(t.text) && (fits == nil || strings.ContainsRune(o.Title, utf8.RuneError)):
		return t, askAboutTitlesEncoding(t.text)
	case fits == nil && (t.text != "" || pattern.names != nil):
		return t, fmt.Errorf("the title %.200q does not match the mapping's %.200q", t.text, o.Title)
	}
	t.settled, t.labels = true, make(map[string]string)
	for i, name := range pattern.names {
		var values []string
		for _, fit := range fits {
			if !slices.Contains(values, fit[i]) {
				values = append(values, fit[i])
			}
		}
		switch _, isStated := o.Labels[name]; {
		case isStated:
		case slices.ContainsFunc(values, func(value string) bool { return !o.isDecoded(value) }):
			return t, askAboutTitlesEncoding(t.text)
		case len(values) > 1:
			return t, o.askAboutFits(t.text, name, values)
		default:
			t.labels[name] = values[0]
		}
	}
	return t, nil
}

func askAboutTitlesEncoding(text string) error {
	return askForEncoding(fmt.Sprintf("the title %.200q is not UTF-8", text))
}

// askAboutFits is for a title from which the pattern may take several values for a label.
func (o Options) askAboutFits(text, name string, values []string) error {
	q := &Question{Reason: fmt.Sprintf("the title %.200q fits the mapping's %.200q in several ways, so {%s} may be %.60q or %.60q; "+
		"write out more of the title in the pattern", text, o.Title, name, values[0], values[1])}
	for _, value := range values {
		if !o.AmongOthers { // a label would hold for the other inputs too
			q.Choices = append(q.Choices, Choice{fmt.Sprintf("%.60q in this file", value), []string{"--label", name + "=" + value}})
		}
	}
	return q
}

// A titlePattern is like "Substation {substation}, *". In it, {NAME} takes text of one line for the label NAME,
// * matches anything, and a backslash makes the next character plain. Letter case does not matter.
type titlePattern struct {
	names []string
	// variants differ in whether the names take as much as they can or as little, and in whether the wildcards do.
	variants []*regexp.Regexp
}

var titlePatternPart = regexp.MustCompile(`\\.|\*|\{[^{}]+\}|[^\\*{]+|.`)

func parseTitlePattern(text string) (p titlePattern, _ error) {
	type laziness struct{ names, wildcards string }
	for _, lazy := range []laziness{{"", "?"}, {"", ""}, {"?", "?"}, {"?", ""}} {
		var pattern strings.Builder
		p.names = nil
		for _, part := range titlePatternPart.FindAllString(text, -1) {
			switch {
			case part == anyText:
				pattern.WriteString(`[^\r]*` + lazy.wildcards)
			case part == "{" || part == `\`:
				return p, fmt.Errorf(`the pattern %.200q has a lone %s; write \ before it`, text, part)
			case part[0] == '{':
				pattern.WriteString(`(\S[^\n\r]*` + lazy.names + `)`)
				p.names = append(p.names, part[1:len(part)-1])
			default:
				pattern.WriteString(strings.ReplaceAll(regexp.QuoteMeta(strings.TrimPrefix(part, `\`)), lineBreak, `(?:`+lineBreak+`|[\n\r])`))
			}
		}
		variant, err := regexp.Compile("(?i)^" + pattern.String() + "$")
		if err != nil {
			return p, err
		}
		p.variants = append(p.variants, variant)
	}
	return p, nil
}

// fits returns the values that each variant takes from a title for the names, or nil if the title does not match.
func (p titlePattern) fits(text string) (fits [][]string) {
	for _, variant := range p.variants {
		match := variant.FindStringSubmatch(text)
		if match == nil {
			return nil
		}
		for i := range match {
			match[i] = strings.TrimSpace(match[i])
		}
		fits = append(fits, match[1:])
	}
	return fits
}

// quoteTitle returns the pattern that matches only text.
func quoteTitle(text string) string {
	return strings.NewReplacer(`\`, `\\`, "*", `\*`, "{", `\{`, "?", `\?`).Replace(text)
}
