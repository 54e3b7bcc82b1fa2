package selector

import (
	"regexp/syntax"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// What parsing a regular expression may take. Its dfa may take as much, once the parser's tree is garbage.
// A test compares these rates, and those below, with the heap.
const (
	patternBytes  = 5 << 10
	textBytes     = 128 // for each byte
	operatorBytes = 256 // for each operator and alternative
	nestingBytes  = 16  // more, for each group around that
	// setBytes is for a pattern with a choice, whose matches may be spelt out.
	setBytes = 24 << 10
	// listedBytes is what each value of a list such as a|b|c takes beside its text.
	listedBytes = 64
)

// Cost bounds, from their text alone, the memory of measuring selectors with Expand.
// With the Expansion's Bytes, it bounds that of Compile and of its result.
func Cost(selectors []Selector) int64 {
	const matcherBytes = 256
	var cost int64
	for _, s := range selectors {
		for _, m := range s {
			cost += matcherBytes + int64(len(m.Name)+len(m.Value))
		}
	}
	return cost + PatternCost(Patterns(selectors))
}

// PatternCost is the part of Cost that is due to regular expressions.
func PatternCost(patterns []string) (cost int64) {
	for _, pattern := range patterns {
		if isList(pattern) {
			cost += int64(len(pattern) + listedBytes*(1+strings.Count(pattern, "|")))
		} else {
			cost += int64(parserBytes(pattern))
		}
	}
	return cost
}

// parserBytes bounds the memory of parsing pattern.
func parserBytes(pattern string) int {
	s := shapeOf(pattern)
	bytes := patternBytes + textBytes*len(pattern) + s.tableBytes
	if strings.ContainsAny(pattern, `[\|`) {
		bytes += setBytes
	}
	return bytes + (operatorBytes+nestingBytes*s.nesting)*(s.operators+s.branches)
}

// maxTableWork limits the steps that building the dfas of one Filter takes, since a deletion and each scan wait for that.
const maxTableWork = 64 << 20

// tableWork limits the steps that building pattern's dfa takes.
func tableWork(pattern string) int { return 64<<10 + 4<<10*len(pattern) }

// Patterns returns the selectors' regular expressions.
func Patterns(selectors []Selector) (patterns []string) {
	for _, s := range selectors {
		for _, m := range s {
			if m.isRegexp() {
				patterns = append(patterns, m.Value)
			}
		}
	}
	return patterns
}

// Limits on the programs that a request's regular expressions compile to, all together.
const (
	// MaxInstructions is what counted repeats, as in x{100}, may add to them, beyond making them three times as long.
	MaxInstructions = 8192
	// MaxTableEntries limits the instructions times the distinct ranges of characters in
	// short programs, for which package regexp may build a table of that size in label_replace. Each byte
	// of text adds entriesPerByte to the limit, which covers expressions in ASCII.
	MaxTableEntries = 150_000
	entriesPerByte  = 128
)

// What compiling and running a program takes at most.
const (
	instructionBytes = 192
	// spareInstructionBytes of those are free once the program is compiled, and go to its dfa.
	spareInstructionBytes = 128
	entryBytes            = 24
	shortProgram          = 1000 // instructions
)

// An Expansion is the size of compiled regular expressions. Their text does not
// bound it: the nine bytes of \pL{900}x become 7 MB.
type Expansion struct {
	Bytes int64

	instructions, tableEntries int
}

// Expand measures regular expressions without compiling them, and fails if they are malformed or over a limit.
func Expand(patterns []string) (Expansion, error) {
	if err := CheckTexts(patterns); err != nil {
		return Expansion{}, err
	}
	var total Expansion
	for _, pattern := range patterns {
		if isList(pattern) {
			continue
		}
		if err := total.add(pattern); err != nil {
			return Expansion{}, err
		}
	}
	return total, nil
}

func (e *Expansion) add(pattern string) error {
	tree, err := parsePattern(pattern)
	if err != nil {
		return err
	}
	instructions, uncounted := countInstructions(tree)
	e.instructions += max(0, instructions-3*uncounted)
	if e.instructions > MaxInstructions {
		return fault.New(fault.BadRequest, "counted repeats such as x{1000} add more than %d instructions "+
			"to the regular expressions; use + or *", MaxInstructions)
	}
	entries := countRanges(tree)
	if instructions < shortProgram {
		entries *= instructions
		e.tableEntries += max(0, entries-entriesPerByte*len(pattern))
	}
	if e.tableEntries > MaxTableEntries {
		return fault.New(fault.BadRequest, `the regular expressions would be too large when compiled. `+
			`Use + or * for counted repeats of large classes, as in \pL{200}`)
	}
	e.Bytes += int64(instructions*instructionBytes + entries*entryBytes)
	return nil
}

// patternFlags are those of Prometheus, where a dot also matches a newline.
const patternFlags = syntax.Perl | syntax.DotNL

func parsePattern(pattern string) (*syntax.Regexp, error) {
	tree, err := syntax.Parse(pattern, patternFlags)
	if err != nil {
		return nil, badPattern(pattern, err)
	}
	return tree, nil
}

func badPattern(pattern string, err error) error {
	return fault.New(fault.BadRequest, "regular expression %.200q: %.200v", pattern, err)
}

// countInstructions returns at least how many instructions re compiles to, with its counts and without.
func countInstructions(re *syntax.Regexp) (count, uncounted int) {
	own := 1
	switch re.Op {
	case syntax.OpLiteral:
		own = len(re.Rune)
	case syntax.OpAlternate:
		own = len(re.Sub)
	case syntax.OpConcat:
		own = 0
	case syntax.OpCapture, syntax.OpStar:
		own = 2
	default:
	}
	count, uncounted = own, own
	for _, sub := range re.Sub {
		with, without := countInstructions(sub)
		count, uncounted = count+with, uncounted+without
	}
	if re.Op == syntax.OpRepeat {
		count = 2 + (count-own)*max(re.Min, re.Max, 1) + max(re.Max-re.Min, 0)
	}
	return count, uncounted
}

// countRanges returns the number of distinct characters and ranges of characters in re.
func countRanges(re *syntax.Regexp) int {
	ranges := make(map[[2]rune]bool)
	var add func(*syntax.Regexp)
	add = func(re *syntax.Regexp) {
		for i, r := range re.Rune {
			if re.Op == syntax.OpLiteral {
				ranges[[2]rune{r, r}] = true
			} else if i%2 == 1 {
				ranges[[2]rune{re.Rune[i-1], r}] = true
			}
		}
		for _, sub := range re.Sub {
			add(sub)
		}
	}
	add(re)
	return len(ranges)
}

// HeldBytes returns Cost and the Expansion's Bytes together. It fails as Expand does.
// Once the sum is known to be over limit, it expands nothing.
func HeldBytes(selectors []Selector, limit int64) (int64, error) {
	bytes, patterns := Cost(selectors), Patterns(selectors)
	if bytes > limit {
		return bytes, CheckTexts(patterns)
	}
	grown, err := Expand(patterns)
	return bytes + grown.Bytes, err
}
