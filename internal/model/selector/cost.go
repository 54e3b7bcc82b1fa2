package selector

import (
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// patternByteCost is what parsing a regular expression may take for each byte of it.
const patternByteCost = 128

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
		cost += 4<<10 + patternByteCost*int64(len(pattern))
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

// Limits on the programs that a request's regular expressions compile to, all together.
const (
	// MaxInstructions is what they may have beyond two for each byte of their text.
	// Only counted repeats, as in x{100}, come near it.
	MaxInstructions = 8192
	// MaxTableEntries limits the instructions times the distinct ranges of characters in
	// short programs, for which package regexp may build a table of that size. Each byte
	// of text adds entriesPerByte to the limit, which covers expressions in ASCII.
	MaxTableEntries = 150_000
	entriesPerByte  = 128
)

// What a compiled expression holds at most. A test compares these rates with the heap.
const (
	instructionBytes = 256
	entryBytes       = 24
	choiceBytes      = 16 << 10 // Prometheus may list the strings that a choice leads to
	shortProgram     = 1000     // instructions
)

// An Expansion is the size of compiled regular expressions. Their text does not
// bound it: the nine bytes of \pL{900}x become 7 MB.
type Expansion struct {
	Bytes int64

	instructions, tableEntries int
}

// Expand measures regular expressions, and fails if they are malformed or over a limit.
func Expand(patterns []string) (Expansion, error) {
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
	// This limit comes before compiling, which could otherwise take 100 MB.
	e.instructions += max(0, countInstructions(tree)-2*len(pattern))
	if e.instructions > MaxInstructions {
		return fault.New(fault.BadRequest, "counted repeats such as x{1000} add more than %d instructions "+
			"to the regular expressions; use + or *", MaxInstructions)
	}
	program, err := syntax.Compile(tree.Simplify())
	if err != nil {
		return badPattern(pattern, err)
	}
	entries := countRanges(tree)
	if len(program.Inst) < shortProgram {
		entries *= len(program.Inst)
		e.tableEntries += max(0, entries-entriesPerByte*len(pattern))
	}
	if e.tableEntries > MaxTableEntries {
		return fault.New(fault.BadRequest, `the regular expressions would be too large when compiled. `+
			`Use + or * for counted repeats of large classes, as in \pL{200}`)
	}
	e.Bytes += int64(len(program.Inst)*instructionBytes + entries*entryBytes + countChoices(tree)*choiceBytes)
	return nil
}

func parsePattern(pattern string) (*syntax.Regexp, error) {
	tree, err := syntax.Parse(pattern, syntax.Perl|syntax.DotNL)
	if err != nil {
		return nil, badPattern(pattern, err)
	}
	return tree, nil
}

func badPattern(pattern string, err error) error {
	return fault.New(fault.BadRequest, "regular expression %.200q: %.200v", pattern, err)
}

// isList reports whether pattern only lists names, as a dashboard's variable does.
// Prometheus compiles nothing for those, and parsing one would be a tenth of a small query's work.
func isList(pattern string) bool {
	return utf8.ValidString(pattern) && !strings.ContainsAny(pattern, `\.+*?()[]{}^$`)
}

// countInstructions returns about how many instructions re compiles to.
func countInstructions(re *syntax.Regexp) int {
	count := 1
	if re.Op == syntax.OpLiteral {
		count = len(re.Rune)
	}
	for _, sub := range re.Sub {
		count += countInstructions(sub)
	}
	if re.Op == syntax.OpRepeat {
		count *= max(re.Min, re.Max, 1)
	}
	return count
}

// countRanges returns the number of distinct characters and ranges of characters in re.
func countRanges(re *syntax.Regexp) int {
	ranges := make(map[[2]rune]bool)
	for todo := []*syntax.Regexp{re}; len(todo) > 0; todo = append(todo[1:], todo[0].Sub...) {
		for i, r := range todo[0].Rune {
			if todo[0].Op == syntax.OpLiteral {
				ranges[[2]rune{r, r}] = true
			} else if i%2 == 1 {
				ranges[[2]rune{todo[0].Rune[i-1], r}] = true
			}
		}
	}
	return len(ranges)
}

// countChoices returns the number of classes and alternations in re that are not repeated.
func countChoices(re *syntax.Regexp) int {
	count := 0
	switch re.Op {
	case syntax.OpStar, syntax.OpPlus, syntax.OpRepeat:
		return 0
	case syntax.OpCharClass, syntax.OpAlternate:
		count = 1
	default:
	}
	for _, sub := range re.Sub {
		count += countChoices(sub)
	}
	return count
}
