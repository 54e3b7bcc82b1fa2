package selector

import (
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// Cost bounds, from their length alone, the memory of measuring selectors with
// Expand. With the Expansion's Bytes, it bounds what Compile's result holds.
func Cost(selectors []Selector) int64 {
	var cost int64
	for _, s := range selectors {
		for _, m := range s {
			cost += 128 + int64(len(m.Name)+len(m.Value))
		}
	}
	for _, pattern := range Patterns(selectors) {
		cost += 4<<10 + 128*int64(len(pattern))
	}
	return cost
}

// Patterns returns the selectors' regular expressions.
func Patterns(selectors []Selector) (patterns []string) {
	for _, s := range selectors {
		for _, m := range s {
			if m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp {
				patterns = append(patterns, m.Value)
			}
		}
	}
	return patterns
}

// An Expansion is what regular expressions grow by when they are compiled, beyond
// their length. It can be vast: the nine bytes of \pL{900}x become 7 MB.
type Expansion struct {
	// Instructions are those that counted repeats add.
	Instructions int64
	Bytes        int64
}

const (
	instructionBytes = 64
	// Package regexp gives each instruction of a shorter program than this a table of its own.
	onePassInstructions = 1000
	rangeBytes          = 24 // in such a table, with spare capacity
	// Prometheus lists the strings that a part of an expression matches, up to so many.
	maxListed   = 256
	listedBytes = 96 // beside the text
)

// Expand measures regular expressions without compiling them.
func Expand(patterns []string) (total Expansion, _ error) {
	for _, pattern := range patterns {
		if isList(pattern) {
			continue
		}
		tree, err := syntax.Parse(pattern, syntax.Perl|syntax.DotNL)
		if err != nil {
			return total, fault.New(fault.BadRequest, "regular expression %.200q: %.200v", pattern, err)
		}
		s := shapeOf(tree)
		added := max(0, s.nodes-s.writtenNodes)
		total.Instructions += added
		total.Bytes += added*instructionBytes + s.writtenRanges*rangeBytes
		// A long list of names fits in what Cost allows for its length.
		total.Bytes += max(0, s.listed-32*int64(len(pattern)))
		if s.steps < onePassInstructions {
			// A step's table has its own ranges. A branch's, or an anchor's, may have all.
			ranges := map[[2]rune]bool{}
			collectRanges(tree, ranges)
			total.Bytes += (s.ranges + (s.branches+2)*int64(len(ranges))) * rangeBytes
		}
	}
	return total, nil
}

// isList reports whether pattern only lists names, as a dashboard's variable does.
// Prometheus compiles nothing for those, and parsing one would be a tenth of a small query's work.
func isList(pattern string) bool {
	return utf8.ValidString(pattern) && !strings.ContainsAny(pattern, `\.+*?()[]{}^$`)
}

// A shape counts the parts of an expression, with counted repeats spelled out unless it says written.
type shape struct {
	nodes, writtenNodes int64
	// A step takes one character, from some ranges. A branch takes none.
	steps, branches       int64
	ranges, writtenRanges int64 // of classes
	// The expression may be listed as so many strings, of at most this length.
	strings, length int64
	// listed is the memory of the lists made of it or of its parts.
	listed int64
}

func shapeOf(re *syntax.Regexp) shape {
	s := shape{nodes: 1, writtenNodes: 1, strings: 1}
	switch re.Op {
	case syntax.OpLiteral:
		s.steps, s.length = int64(len(re.Rune)), int64(len(string(re.Rune)))
		s.nodes, s.writtenNodes = s.steps, s.steps
	case syntax.OpCharClass:
		s.steps, s.length, s.strings = 1, utf8.UTFMax, 0
		s.ranges, s.writtenRanges = int64(len(re.Rune)/2), int64(len(re.Rune)/2)
		for i := 0; i < len(re.Rune); i += 2 {
			s.strings += int64(re.Rune[i+1]-re.Rune[i]) + 1
		}
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		s.steps = 1
	case syntax.OpAlternate:
		s.branches, s.strings = int64(len(re.Sub)-1), 0
	case syntax.OpCapture:
		s.branches = 2
	case syntax.OpConcat, syntax.OpRepeat:
	default:
		s.branches = 1
	}
	for _, sub := range re.Sub {
		s.add(shapeOf(sub), re.Op == syntax.OpAlternate)
	}
	if re.Op == syntax.OpRepeat {
		times, optional := int64(re.Max), int64(re.Max-re.Min)
		if re.Max < 0 {
			times, optional = int64(max(re.Min, 1)), 1
		}
		s.nodes, s.steps, s.ranges, s.branches = s.nodes*max(times, 1), s.steps*times, s.ranges*times, s.branches*times+optional
	}
	if re.Op == syntax.OpRepeat || re.Op == syntax.OpStar || re.Op == syntax.OpPlus {
		s.strings, s.listed = 1, 0
	}
	if s.strings = min(s.strings, maxListed); s.strings > 1 {
		s.listed = max(s.listed, s.strings*(s.length+listedBytes))
	}
	return s
}

// add counts a part that follows the others, or is an alternative to them.
func (s *shape) add(part shape, alternative bool) {
	s.nodes, s.writtenNodes = s.nodes+part.nodes, s.writtenNodes+part.writtenNodes
	s.steps, s.branches = s.steps+part.steps, s.branches+part.branches
	s.ranges, s.writtenRanges = s.ranges+part.ranges, s.writtenRanges+part.writtenRanges
	s.listed += part.listed
	if alternative {
		s.strings, s.length = s.strings+part.strings, max(s.length, part.length)
	} else {
		s.strings, s.length = min(s.strings*part.strings, maxListed), s.length+part.length
	}
}

func collectRanges(re *syntax.Regexp, ranges map[[2]rune]bool) {
	for i, r := range re.Rune {
		if re.Op == syntax.OpLiteral {
			ranges[[2]rune{r, r}] = true
		} else if i%2 == 1 {
			ranges[[2]rune{re.Rune[i-1], r}] = true
		}
	}
	for _, sub := range re.Sub {
		collectRanges(sub, ranges)
	}
}
