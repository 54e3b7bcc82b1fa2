package params

import (
	"cmp"
	"context"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/promql"
)

// Limits on one request. Package selector has those on regular expressions.
const (
	MaxSelectors     = 1000
	MaxMatchers      = 4000
	MaxSelectorBytes = 384 << 10 // all selectors together
	// MaxSteps limits the points of one series.
	MaxSteps = promql.MaxSteps
	// MaxQueryTokens limits the names, numbers, strings and signs of a
	// PromQL query, which Prometheus parses recursively.
	MaxQueryTokens = 4000
	// maxSelectorTokens is more than selectors within the limits have. The parser keeps an error for each stray one.
	maxSelectorTokens = 4*MaxMatchers + 4*MaxSelectors
)

// What Prometheus's lexer and parser take, apart from regular expressions. A test compares these rates with the heap.
const (
	textBytes          = 16 // for each byte
	selectorTokenBytes = 256
	queryTokenBytes    = 512
)

// What stays in parsed selectors or in a plan. Another test compares these with the heap.
const (
	keptTextBytes  = 2 // for each byte
	keptTokenBytes = 64
	// operatorTokenBytes comes on top for each token that may be an operator, as a matcher's cannot.
	// The costliest are a selector and the sign beside it.
	operatorTokenBytes = 1 << 10
)

// CheckSelectors applies the limits to selectors that did not come as text. It reserves what that takes.
func CheckSelectors(ctx context.Context, ledger *flow.Ledger, selectors []selector.Selector) error {
	if err := checkLimits(selector.SizeOf(selectors)); err != nil {
		return err
	}
	_, err := measure(ctx, ledger, selector.Patterns(selectors), 0)
	return err
}

// measure applies the limits to regular expressions, while the caller holds so many bytes for which it has no reservation.
// It returns the memory that parsing them takes, and what compiling them would add.
func measure(ctx context.Context, ledger *flow.Ledger, patterns []string, held int64) (costs, error) {
	if err := selector.CheckTexts(patterns); err != nil || len(patterns) == 0 {
		return costs{}, err
	}
	parsing := selector.PatternCost(patterns)
	memory, err := reserve(ctx, ledger, flow.Small, held+parsing)
	if err != nil {
		return costs{}, err
	}
	defer memory.Release()
	grown, err := selector.Expand(patterns)
	return costs{parsing, grown.Bytes}, err
}

type costs struct{ parsing, compiling int64 }

// reserveParser checks texts against the limits, and takes the memory that parsing them needs.
// Each check needs memory too, and tells how much the next step will.
// The memory for the parser's result goes to the request, and the caller releases the rest.
func (f *Form) reserveParser(texts []string, check func(lexed) (tokenCosts, error)) (*flow.Reservation, error) {
	size := 0
	for _, text := range texts {
		size += len(text)
	}
	if err := checkSize(len(texts), size); err != nil {
		return nil, err
	}
	cost := textBytes * int64(size)
	lexing, err := f.reserve(cost)
	if err != nil {
		return nil, err
	}
	l := lex(texts)
	lexing.Release()
	tokens, err := check(l)
	if err != nil {
		return nil, err
	}
	patterns, err := measure(f.ctx, f.ledger, l.patterns, cost)
	if err != nil {
		return nil, err
	}
	kept := keptTextBytes*int64(size) + tokens.kept
	if cost += tokens.parsing + patterns.parsing; l.replaces {
		cost, kept = cost+patterns.compiling, kept+patterns.compiling
	}
	if err := f.hold(kept); err != nil {
		return nil, err
	}
	return f.reserve(max(0, cost-kept))
}

// PlanBytes returns about what the plan of a query holds, without compiling it. It leaves out the patterns of label_replace.
func PlanBytes(query string) int64 {
	return keptTextBytes*int64(len(query)) + lex([]string{query}).queryCosts().kept
}

// lexed is what the limits need to know of PromQL texts before they are parsed.
type lexed struct {
	tokens, strings int
	matcherTokens   int // those between a selector's braces
	patterns        []string
	replaces        bool // a pattern is that of a label_replace, which the planner compiles
}

// lex leaves mistakes of syntax to the parser, which explains them better. It stops once there are too many tokens.
func lex(texts []string) (l lexed) {
	for _, text := range texts {
		var previous, item parser.Item
		var open brackets
		var inBraces bool
		lexer := parser.Lex(text)
		for lexer.NextItem(&item); item.Typ != parser.EOF && item.Typ != parser.ERROR; lexer.NextItem(&item) {
			if l.tokens++; l.tokens > maxSelectorTokens {
				return l
			}
			if item.Typ == parser.COMMENT {
				continue
			}
			if inBraces {
				l.matcherTokens++
			}
			inBraces = item.Typ == parser.LEFT_BRACE || inBraces && item.Typ != parser.RIGHT_BRACE
			if item.Typ == parser.STRING {
				l.addString(item.Val, previous.Typ == parser.EQL_REGEX || previous.Typ == parser.NEQ_REGEX, open.inPattern())
			}
			open, previous = open.after(previous, item), item
		}
	}
	return l
}

func (l *lexed) addString(quoted string, matches, replaces bool) {
	if l.strings++; !matches && !replaces {
		return
	}
	pattern, _ := strutil.Unquote(quoted)
	if !matches {
		pattern, l.replaces = "^(?s:"+pattern+")$", true
	}
	l.patterns = append(l.patterns, pattern)
}

// brackets has, for each that is open, the commas that are left before a label_replace's pattern, or else a negative number.
type brackets []int8

func (b brackets) inPattern() bool { return len(b) > 0 && b[len(b)-1] == 0 }

func (b brackets) after(previous, item parser.Item) brackets {
	switch opens := item.Typ == parser.LEFT_PAREN || item.Typ == parser.LEFT_BRACE; {
	case opens && previous.Val == "label_replace":
		return append(b, 4)
	case opens && b.inPattern():
		return append(b, 0)
	case opens:
		return append(b, -1)
	case len(b) == 0:
	case item.Typ == parser.RIGHT_PAREN || item.Typ == parser.RIGHT_BRACE:
		return b[:len(b)-1]
	case item.Typ == parser.COMMA && b[len(b)-1] > 0:
		b[len(b)-1]--
	}
	return b
}

// tokenCosts are the memory that the parser takes for a text's tokens, and the memory that its result keeps for them.
type tokenCosts struct{ parsing, kept int64 }

// checkAsSelectors applies the limits on selectors.
func (l lexed) checkAsSelectors() (tokenCosts, error) {
	if err := checkMatchers(l.strings); err != nil {
		return tokenCosts{}, err
	}
	if l.tokens > maxSelectorTokens {
		return tokenCosts{}, badRequest("the selectors have more than %d names, strings and signs", maxSelectorTokens)
	}
	return tokenCosts{int64(l.tokens) * selectorTokenBytes, int64(l.tokens) * keptTokenBytes}, nil
}

// checkAsQuery applies the limits on a query.
func (l lexed) checkAsQuery() (tokenCosts, error) {
	if l.tokens > MaxQueryTokens {
		return tokenCosts{}, badRequest("the query has more than %d names, numbers and signs", MaxQueryTokens)
	}
	return l.queryCosts(), nil
}

func (l lexed) queryCosts() tokenCosts {
	tokens, operators := int64(l.tokens), int64(min(l.tokens-l.matcherTokens, promql.MaxOperators))
	return tokenCosts{tokens * queryTokenBytes, tokens*keptTokenBytes + operators*operatorTokenBytes}
}

func checkLimits(size selector.Size) error {
	return cmp.Or(checkSize(size.Selectors, size.Bytes), checkMatchers(size.Matchers))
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

func checkMatchers(matchers int) error {
	if matchers > MaxMatchers {
		return badRequest("the selectors have %d matchers or more; the limit is %d", matchers, MaxMatchers)
	}
	return nil
}
