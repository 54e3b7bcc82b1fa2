package selector

import (
	"strings"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// Package regexp/syntax cannot be interrupted, and some texts take it far longer than their length suggests.
// So those are limited before it sees them.
const (
	// MaxUnicodeClasses limits, for a request, classes such as \pL, each of which is a table of kilobytes,
	// and wide ranges that ignore case, each of which takes milliseconds to fold.
	MaxUnicodeClasses = 32
	// MaxNamedClasses limits classes such as [:alpha:] in a pattern. Each may start a search through all of it.
	MaxNamedClasses = 1000
	// MaxNesting limits the groups within groups. The parser copies what a group holds into the one around it.
	MaxNesting = 64
	// MaxBranchOperators limits the operators of one alternative, in a pattern that has alternatives.
	// The parser takes what those have in common off one operator at a time, by recursion.
	MaxBranchOperators = 1000

	// foldedRunes is how many characters the widest range has to be folded for.
	foldedRunes = 1 << 17
)

// A shape is what the cost of parsing a pattern depends on, beside its length. It is read without allocating.
type shape struct {
	operators int // classes, groups, wildcards, anchors and repeats
	branches  int // alternatives after the first
	nesting   int
	longest   int // the most operators on one way through the pattern
	// wideRunes counts the characters to fold, and foldedRunes for each class such as \pL.
	wideRunes  int
	tableBytes int // what those classes take
}

func shapeOf(pattern string) (s shape) {
	var groups [MaxNesting + 1]struct{ branch, longest int }
	depth, folds := 0, false
	endBranch := func() {
		g := &groups[depth]
		g.longest, g.branch = max(g.longest, g.branch), 0
	}
	for rest := pattern; rest != "" && s.nesting <= MaxNesting; {
		if flags, ok := strings.CutPrefix(rest, "(?"); ok {
			folds = folds || strings.HasPrefix(strings.TrimLeft(flags, "msU"), "i")
		}
		var token string
		switch token, rest = cutToken(rest); {
		case token == "|":
			s.branches++
			endBranch()
		case token == ")" && depth > 0:
			endBranch()
			groups[depth-1].branch += groups[depth].longest
			groups[depth].longest = 0
			depth--
		case isOperator(token):
			s.operators++
			s.addTables(token, folds)
			groups[depth].branch++
			if token == "(" {
				s.nesting, depth = max(s.nesting, depth+1), min(depth+1, MaxNesting)
			}
		}
	}
	for ; depth >= 0; depth-- {
		endBranch()
		s.longest += groups[depth].longest
	}
	return s
}

// cutToken cuts off a class, a quotation, a change of flags, the start of a group, an escape or a character.
func cutToken(text string) (token, rest string) {
	switch {
	case strings.HasPrefix(text, `\Q`):
		_, rest, _ = strings.Cut(text, `\E`)
		return `\Q`, rest
	case strings.HasPrefix(text, "(?"):
		if after, isFlags := strings.CutPrefix(strings.TrimLeft(text[2:], "imsU-"), ")"); isFlags {
			return "?", after
		}
		return "(", text[2:]
	case text[0] == '[':
		rest = skipMember(strings.TrimPrefix(text[1:], "^")) // the first may be ]
		for rest != "" && rest[0] != ']' {
			rest = skipMember(rest)
		}
		rest = strings.TrimPrefix(rest, "]")
	default:
		rest = skipCharacter(text)
	}
	return text[:len(text)-len(rest)], rest
}

// skipMember skips a character, a range or a class within a class.
func skipMember(text string) string {
	if name, ok := strings.CutPrefix(text, "[:"); ok {
		if rest, ok := strings.CutPrefix(strings.TrimLeft(name, "^abcdefghijklmnopqrstuvwxyz"), ":]"); ok {
			return rest
		}
	}
	rest := skipCharacter(text)
	if len(rest) > 1 && rest[0] == '-' && rest[1] != ']' && (text[0] != '\\' || !isOperator(text)) {
		return skipCharacter(rest[1:])
	}
	return rest
}

// skipCharacter skips a character or an escape.
func skipCharacter(text string) string {
	_, n := utf8.DecodeRuneInString(text)
	switch {
	case len(text) < 2 || text[0] != '\\':
	case strings.ContainsAny(text[1:2], "xpP") && strings.HasPrefix(text[2:], "{"):
		_, rest, _ := strings.Cut(text, "}")
		return rest
	case text[1] == 'x':
		n = len(`\x41`)
	case text[1] == 'p' || text[1] == 'P':
		n = len(`\pL`)
	default:
		octal := text[1:min(len(text), len(`\101`))]
		n += max(1, len(octal)-len(strings.TrimLeft(octal, "01234567")))
	}
	return text[min(n, len(text)):]
}

// isOperator reports whether text starts with anything but a plain character.
func isOperator(text string) bool {
	if len(text) > 1 && text[0] == '\\' {
		return strings.ContainsAny(text[1:2], "AbBdDpPsSwWz")
	}
	return strings.ContainsAny(text[:1], "[(.*+?{^$")
}

// addTables counts the Unicode classes of a token and the ranges that it folds, or more.
func (s *shape) addTables(token string, folds bool) {
	add := func(runes int) {
		s.wideRunes += runes
		s.tableBytes += min(16*runes, 128<<10)
	}
	for range strings.Count(token, `\p`) + strings.Count(token, `\P`) {
		add(foldedRunes)
	}
	for _, end, found := strings.Cut(token, "-"); found && folds; _, end, found = strings.Cut(end, "-") {
		switch r, _ := utf8.DecodeRuneInString(end); {
		case strings.HasPrefix(end, `\x{`):
			add(foldedRunes)
		case r == '\\':
			add(0o777)
		default:
			add(min(int(r), foldedRunes))
		}
	}
}

// CheckTexts refuses patterns that would be slow to parse. It allocates nothing.
func CheckTexts(patterns []string) error {
	wideRunes := 0
	for _, pattern := range patterns {
		if isList(pattern) {
			continue
		}
		s := shapeOf(pattern)
		switch wideRunes += s.wideRunes; {
		case s.nesting > MaxNesting:
			return tooCostly(pattern, "its groups are nested more than %d deep", MaxNesting)
		case s.branches > 0 && s.longest > MaxBranchOperators:
			return tooCostly(pattern, "one of its alternatives has more than %d classes, groups, wildcards and repeats",
				MaxBranchOperators)
		case strings.Count(pattern, "[:") > MaxNamedClasses:
			return tooCostly(pattern, "it has more than %d classes such as [:alpha:]", MaxNamedClasses)
		case wideRunes > MaxUnicodeClasses*foldedRunes:
			return fault.New(fault.BadRequest, `the regular expressions have more than %d Unicode classes such as \pL, `+
				"or ranges of as many letters that ignore case", MaxUnicodeClasses)
		}
	}
	return nil
}

func tooCostly(pattern, reason string, limit int) error {
	return fault.New(fault.BadRequest, "regular expression %.100q: "+reason, pattern, limit)
}
