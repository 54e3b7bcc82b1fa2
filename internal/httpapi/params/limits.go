package params

import (
	"regexp"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/promql"
)

// Limits on one request.
const (
	MaxSelectors     = 1000
	MaxMatchers      = 4000
	MaxSelectorBytes = 384 << 10 // all selectors together
	// MaxUnicodeClasses limits classes such as \pL, each of which is a table of kilobytes,
	// and wide ranges that ignore case, each of which takes milliseconds to fold.
	MaxUnicodeClasses = 32
	// MaxSteps limits the points of one series.
	MaxSteps = promql.MaxSteps
	// MaxQueryTokens limits the names, numbers, strings and signs of a
	// PromQL query, which Prometheus parses recursively.
	MaxQueryTokens = 4000
)

// CheckSelectors applies the limits to selectors that did not come as text,
// without compiling them.
func CheckSelectors(selectors []selector.Selector) error {
	var size, matchers int
	for _, s := range selectors {
		for _, m := range s {
			size, matchers = size+len(m.Name)+len(m.Value), matchers+1
		}
	}
	if err := checkSize(len(selectors), size); err != nil {
		return err
	}
	_, err := checkMatchers(matchers, selector.Patterns(selectors))
	return err
}

// parseCost bounds the memory that parsing texts takes, but for their Expansion.
// The PromQL parser compiles every regular expression that it meets.
func parseCost(texts []string) (int64, error) {
	size, patterns, operators := 0, 0, 0
	for _, text := range texts {
		size += len(text)
		patterns += strings.Count(text, "~") + strings.Count(text, "label_replace")
		for _, operator := range ".*+?^$(" { // each becomes a node of the pattern's tree
			operators += strings.Count(text, string(operator))
		}
	}
	if patterns == 0 {
		return 16 * int64(size), checkSize(len(texts), size)
	}
	cost := 256<<10 + 4<<10*int64(min(patterns, MaxMatchers)) + 128*int64(size) + 384*int64(operators)
	return cost, checkSize(len(texts), size)
}

// lexed is what the limits need to know of PromQL texts before the parser compiles their regular expressions.
type lexed struct {
	tokens, strings int
	patterns        []string
}

// lex leaves mistakes of syntax to the parser, which explains them better.
func lex(texts []string) (l lexed) {
	for _, text := range texts {
		var previous, item parser.Item
		lexer := parser.Lex(text)
		insideReplace := 0 // parentheses open since a label_replace, any of whose strings may be a pattern
		for lexer.NextItem(&item); item.Typ != parser.EOF && item.Typ != parser.ERROR; lexer.NextItem(&item) {
			l.tokens++
			switch {
			case item.Typ == parser.COMMENT:
				continue
			case item.Typ == parser.LEFT_PAREN && (insideReplace > 0 || previous.Val == "label_replace"):
				insideReplace++
			case item.Typ == parser.RIGHT_PAREN && insideReplace > 0:
				insideReplace--
			case item.Typ == parser.STRING:
				l.strings++
				if insideReplace > 0 || previous.Typ == parser.EQL_REGEX || previous.Typ == parser.NEQ_REGEX {
					pattern, _ := strutil.Unquote(item.Val)
					l.patterns = append(l.patterns, pattern)
				}
			}
			previous = item
		}
	}
	return l
}

// checkAsSelectors applies the limits, and returns the memory that compiling takes beyond parseCost.
func (l lexed) checkAsSelectors() (int64, error) { return checkMatchers(l.strings, l.patterns) }

// checkAsQuery is the same for a query.
func (l lexed) checkAsQuery() (int64, error) {
	const tokenBytes = 512
	if l.tokens > MaxQueryTokens {
		return 0, badRequest("the query has more than %d names, numbers and signs", MaxQueryTokens)
	}
	bytes, err := checkMatchers(0, l.patterns)
	return int64(l.tokens)*tokenBytes + bytes, err
}

func checkSize(selectors, size int) error {
	if selectors > MaxSelectors {
		return badRequest("the request has %d selectors; the limit is %d", selectors, MaxSelectors)
	}
	if size > MaxSelectorBytes {
		return badRequest("the selectors take %d bytes; the limit is %d", size, MaxSelectorBytes)
	}
	return nil
}

// checkMatchers returns the memory that the patterns expand to.
func checkMatchers(matchers int, patterns []string) (int64, error) {
	if matchers > MaxMatchers {
		return 0, badRequest("the selectors have %d matchers; the limit is %d", matchers, MaxMatchers)
	}
	classes := 0
	for _, pattern := range patterns {
		classes += unicodeClasses(pattern)
		if classes > MaxUnicodeClasses {
			return 0, badRequest(`the regular expressions have more than %d Unicode classes such as \pL`,
				MaxUnicodeClasses)
		}
	}
	grown, err := selector.Expand(patterns)
	return grown.Bytes, err
}

var (
	ignoresCase = regexp.MustCompile(`\(\?[msU]*i`)
	wideRange   = regexp.MustCompile(`-(\\x\{|[^\x00-\x{7FF}])`)
)

// unicodeClasses counts, without parsing, at least the classes that MaxUnicodeClasses is about.
func unicodeClasses(pattern string) int {
	classes := strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`)
	if ignoresCase.MatchString(pattern) {
		classes += len(wideRange.FindAllStringIndex(pattern, MaxUnicodeClasses+1))
	}
	return classes
}
