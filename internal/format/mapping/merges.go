package mapping

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A titledTable may share no series with a table of the same import that has another title.
type titledTable struct {
	table    string
	title    wording
	subjects []subject
}

// asTitled returns nil if there is no title, or if a flag has dealt with it.
func (l *layout) asTitled(table string) *titledTable {
	t := &titledTable{table, slices.Concat(l.comparedTitle(), l.falsePeriods(l.titleLines...)), l.unlabelled()}
	if len(t.subjects) > 0 {
		return t
	}
	if len(t.title) == 0 || l.allLabels != nil || l.settlesTitle() {
		return nil
	}
	t.subjects = []subject{{kind: titleKind}}
	return t
}

// settlesTitle reports whether a flag says that all the readings are one thing's, whatever their titles.
func (l *layout) settlesTitle() bool {
	_, isStated := l.Labels[titleKind]
	return isStated || slices.ContainsFunc(l.subjects, func(s subject) bool { return l.drops(s.kind) })
}

// AddSeries takes series of the table that was added last. It fails if only a title tells one from another table's.
func (roles *Roles) AddSeries(r *Reader, keys []series.Key) error {
	own := roles.lastTitled
	if own == nil {
		return nil
	}
	for _, key := range keys {
		if other := roles.titled[string(key)]; other == nil {
			roles.titled[string(key)] = own
		} else if other != own && !other.title.equals(own.title) {
			return &Question{
				Reason: fmt.Sprintf("its title has %.60q, and that of %s has %.60q, but no column tells their series apart; "+
					"if they are of different things, import each by itself, with its own --label", own.title, other.table, other.title),
				Choices: []Choice{r.layout.asOneThing("all as readings of one thing", slices.Concat(own.subjects, other.subjects))},
			}
		}
	}
	return nil
}

var shortPeriod = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(?:q[1-4]|v\d|(` + yearInTitle + `))$`)
})

// falsePeriods returns what a wording drops for a period, though nothing shows it to be one, as in "Scenario 2030" and "Bay Q2".
// A period stands beside another part of a date, or is a year that the first rows have.
func (l *layout) falsePeriods(lines ...string) (found wording) {
	for _, line := range lines {
		words := strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(" ,;:#()", r) })
		for i, word := range words {
			match := shortPeriod().FindStringSubmatch(word)
			if match == nil {
				continue
			}
			before, after := wording(words[max(i-2, 0):i]), wording(words[i+1:min(i+2, len(words))])
			isPeriod := strings.ContainsAny(word, "qQ") && recentYear().MatchString(before.String()+" "+after.String())
			if year := match[1]; year != "" {
				followsClock := hasDigit(before.String()) && nameOf(line).has(monthWords)
				isPeriod = nameOf(before.String()).has(monthWords+" "+weekWords) || before.endsIn("q1 q2 q3 q4 "+reportNumbers) ||
					followsClock || isFigure(year, line) || l.hasYear(year) && !nameOf(line).has(versions)
			}
			if !isPeriod {
				found = append(found, word)
			}
		}
	}
	return found
}

func (l *layout) hasYear(year string) bool {
	return slices.ContainsFunc(l.times.all(), func(c *column) bool {
		return slices.ContainsFunc(c.sample, func(text string) bool { return strings.Contains(text, year) })
	})
}

// A heading is a skipped row that may be the title of the rows below it.
type heading struct {
	row  int
	line string
}

// A stack finds the blocks of one file that have different titles.
type stack struct {
	// opening has the lines above the first reading. They may come again, as on each page.
	opening []wording
	// block counts the headings from the first other one on, and doubt is about the last.
	block int
	doubt error
	// blocks has, by its key, the block of each series.
	blocks map[string]int
}

func (l *layout) headingOf(line string) wording {
	return slices.Concat(wordingOf(line), l.falsePeriods(line))
}

// checkHeadings fails if a series goes on below a new heading. It takes the samples that follow those counted so far.
func (r *Reader) checkHeadings(j *blockJob) error {
	if !r.layout.SkipUntimed {
		return nil
	}
	s, headings := &r.stack, j.samples.headings
	passUntil := func(line int64) {
		for ; len(headings) > 0 && j.batch.Lines[headings[0].row] < line; headings = headings[1:] {
			h := headings[0]
			s.pass(r.layout.headingOf(h.line), r.locate(j.batch, r.counts.Rows, rowError{askAboutHeading(h.line), h.row}))
		}
	}
	for _, sample := range j.samples.List {
		passUntil(sample.Line)
		key := j.samples.Keys[sample.Series]
		if block, ok := s.blocks[string(key)]; !ok {
			s.blocks[string(key)] = s.block
		} else if block != s.block {
			return s.doubt
		}
	}
	passUntil(math.MaxInt64)
	return nil
}

func (s *stack) pass(heading wording, doubt error) {
	switch {
	case len(heading) == 0, s.block == 0 && slices.ContainsFunc(s.opening, heading.equals):
	case len(s.blocks) == 0:
		s.opening = append(s.opening, heading)
	default:
		s.block, s.doubt = s.block+1, doubt
	}
}

func askAboutHeading(line string) *Question {
	return &Question{
		Reason: fmt.Sprintf("%.60q seems to say whose the next rows are; put that in a column, or import each part with its own --label",
			strings.TrimSpace(line)),
		Choices: []Choice{{"all as readings of one thing", []string{dropFlag, titleKind}}},
	}
}
