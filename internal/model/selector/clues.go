package selector

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
)

// A Clue is a text, never empty, and where it stands in a label's value.
type Clue struct {
	Text  string
	Place Place
}

// A Place is a part of a value.
type Place uint8

// The places, from the one that says most.
const (
	Whole Place = iota
	Start
	Anywhere
)

const (
	// MaxClueBytes is the longest text of a clue that is not a whole value.
	MaxClueBytes = 63
	// A pattern gives fewClues, or one for each two of its bytes.
	fewClues = 16
	// maxParts is how many parts of a sequence are looked at. Each makes a copy of all the clues.
	maxParts = 16
)

// Clues returns lists, such that each value that c accepts fits a clue of every list. So an index can file c under
// any one of them. There is none if c accepts the empty value, or spells out nothing.
func (c *Compiled) Clues() (lists [][]Clue) {
	switch {
	case c.matchesEmpty || c.Type != labels.MatchEqual && c.Type != labels.MatchRegexp:
		return nil
	case c.Type == labels.MatchEqual:
		return [][]Clue{{{c.Value, Whole}}}
	}
	if c.list != nil {
		return [][]Clue{cluesAt(Whole, c.list)}
	}
	tree, err := parsePattern(c.Value)
	if err != nil {
		return nil
	}
	lists = append(lists, beginnings(tree, max(len(c.Value)/2, fewClues)))
	parts := []*syntax.Regexp{tree}
	if tree.Op == syntax.OpConcat {
		parts = tree.Sub
	}
	for _, part := range parts {
		lists = append(lists, cluesAt(Anywhere, requiredLiterals(part)))
	}
	return slices.DeleteFunc(lists, func(list []Clue) bool {
		return len(list) == 0 || slices.ContainsFunc(list, func(c Clue) bool { return c.Text == "" })
	})
}

func cluesAt(place Place, texts []string) []Clue {
	clues := make([]Clue, len(texts))
	for i, text := range texts {
		if place != Whole {
			text = text[:min(len(text), MaxClueBytes)]
		}
		clues[i] = Clue{text, place}
	}
	return clues
}

// wholeValues returns up to maxSet texts among which are all the matches of re, or nil if it finds none.
func wholeValues(re *syntax.Regexp) (texts []string) {
	for _, c := range beginnings(re, maxSet) {
		if c.Place != Whole {
			return nil
		}
		texts = append(texts, c.Text)
	}
	slices.Sort(texts)
	return slices.Compact(texts)
}

// beginnings returns at most limit clues, which may be empty here, such that each match of re fits one.
func beginnings(re *syntax.Regexp, limit int) (clues []Clue) {
	anything := []Clue{{"", Start}}
	switch re.Op {
	case syntax.OpEmptyMatch, syntax.OpBeginText, syntax.OpEndText:
		clues = []Clue{{"", Whole}}
	case syntax.OpLiteral:
		if re.Flags&syntax.FoldCase != 0 {
			return anything
		}
		clues = []Clue{Clue{}.followedBy(Clue{string(re.Rune), Whole})}
	case syntax.OpCharClass:
		for span := range slices.Chunk(re.Rune, 2) {
			if len(clues)+int(span[1]-span[0]) >= limit {
				return anything
			}
			for r := span[0]; r <= span[1]; r++ {
				clues = append(clues, Clue{string(r), Whole})
			}
		}
	case syntax.OpCapture:
		clues = beginnings(re.Sub[0], limit)
	case syntax.OpAlternate:
		for _, sub := range re.Sub {
			if clues = append(clues, beginnings(sub, limit)...); len(clues) > limit {
				break
			}
		}
	case syntax.OpConcat:
		clues = beginningsOfAll(re.Sub, limit)
	default:
		return anything
	}
	// The replacement character also matches bytes that are not UTF-8.
	if len(clues) > limit || slices.ContainsFunc(clues, func(c Clue) bool { return strings.Contains(c.Text, replacement) }) {
		return anything
	}
	return clues
}

const replacement = string(utf8.RuneError)

// beginningsOfAll is beginnings for expressions that follow one another.
func beginningsOfAll(parts []*syntax.Regexp, limit int) []Clue {
	clues := []Clue{{"", Whole}}
	for i, part := range parts {
		if !slices.ContainsFunc(clues, func(c Clue) bool { return c.Place == Whole }) {
			break
		}
		if i == maxParts {
			part = &syntax.Regexp{Op: syntax.OpAnyChar} // of which nothing is known
		}
		ends := beginnings(part, limit/len(clues))
		longer := make([]Clue, 0, len(clues)*max(len(ends), 1))
		for _, c := range clues {
			if c.Place != Whole {
				longer = append(longer, c)
				continue
			}
			for _, end := range ends {
				longer = append(longer, c.followedBy(end))
			}
		}
		clues = longer
	}
	return clues
}

func (c Clue) followedBy(end Clue) Clue {
	if text := c.Text + end.Text; len(text) <= MaxClueBytes {
		return Clue{text, end.Place}
	}
	return Clue{c.Text + end.Text[:MaxClueBytes-len(c.Text)], Start}
}
