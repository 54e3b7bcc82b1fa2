package api

import (
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"kestrelgrid.example/sluice/internal/model/promql"
	"kestrelgrid.example/sluice/internal/model/selector"
)

// Limits on one request.
const (
	MaxSelectors     = 1000
	MaxMatchers      = 4000
	MaxSelectorBytes = 128 << 10 // all selectors together
	// MaxUnicodeClasses limits classes such as \pL, each of which is a table of kilobytes,
	// and wide ranges that ignore case, each of which takes milliseconds to fold.
	MaxUnicodeClasses = 32
	// MaxSteps limits the points of one series.
	MaxSteps = promql.MaxSteps
	// MaxQueryTokens limits the names, numbers, strings and signs of a PromQL query, which Prometheus parses recursively.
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
	size, patterns := 0, 0
	for _, text := range texts {
		size, patterns = size+len(text), patterns+strings.Count(text, "~")
	}
	if patterns == 0 {
		return 16 * int64(size), checkSize(len(texts), size)
	}
	return 256<<10 + 4<<10*int64(min(patterns, MaxMatchers)) + 128*int64(size), checkSize(len(texts), size)
}

// checkSelectorTexts applies the limits before the parser compiles anything.
// It leaves mistakes of syntax to the parser, which explains them better.
func checkSelectorTexts(texts []string) (selector.Expansion, error) {
	var matchers int
	var patterns []string
	for _, text := range texts {
		lexer := parser.Lex(text)
		var previous, item parser.Item
		for lexer.NextItem(&item); item.Typ != parser.EOF && item.Typ != parser.ERROR; lexer.NextItem(&item) {
			if item.Typ == parser.COMMENT {
				continue
			}
			if item.Typ == parser.STRING {
				matchers++
				if previous.Typ == parser.EQL_REGEX || previous.Typ == parser.NEQ_REGEX {
					pattern, _ := strutil.Unquote(item.Val)
					patterns = append(patterns, pattern)
				}
			}
			previous = item
		}
	}
	return checkMatchers(matchers, patterns)
}

// checkQueryText is checkSelectorTexts for a PromQL query. It returns the memory that compiling the query takes.
func checkQueryText(text string) (int64, error) {
	const tokenBytes = 512
	var patterns []string // any string inside label_replace may be one
	var calls []string    // the names before the open parentheses
	var previous, item parser.Item
	lexer, tokens := parser.Lex(text), 0
	for lexer.NextItem(&item); item.Typ != parser.EOF && item.Typ != parser.ERROR; lexer.NextItem(&item) {
		if tokens++; tokens > MaxQueryTokens {
			return 0, badRequest("the query has more than %d names, numbers and signs", MaxQueryTokens)
		}
		switch {
		case item.Typ == parser.LEFT_PAREN:
			calls = append(calls, previous.Val)
		case item.Typ == parser.RIGHT_PAREN && len(calls) > 0:
			calls = calls[:len(calls)-1]
		case item.Typ == parser.STRING && slices.Contains(calls, "label_replace"),
			item.Typ == parser.STRING && (previous.Typ == parser.EQL_REGEX || previous.Typ == parser.NEQ_REGEX):
			pattern, _ := strutil.Unquote(item.Val)
			patterns = append(patterns, pattern)
		}
		if item.Typ != parser.COMMENT {
			previous = item
		}
	}
	grown, err := checkMatchers(0, patterns)
	return int64(tokens)*tokenBytes + grown.Bytes, err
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

func checkMatchers(matchers int, patterns []string) (grown selector.Expansion, err error) {
	if matchers > MaxMatchers {
		return grown, badRequest("the selectors have %d matchers; the limit is %d", matchers, MaxMatchers)
	}
	classes := 0
	for _, pattern := range patterns {
		classes += unicodeClasses(pattern)
		if classes > MaxUnicodeClasses {
			return grown, badRequest(`the regular expressions have more than %d Unicode classes such as \pL`,
				MaxUnicodeClasses)
		}
	}
	return selector.Expand(patterns)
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
