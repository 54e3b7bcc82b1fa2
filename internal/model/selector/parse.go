package selector

import (
	"cmp"
	"errors"
	"regexp/syntax"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// Parse reads PromQL selectors, or Everything, and returns them narrowed to s. As in Prometheus, each needs a
// matcher that refuses the empty string. It parses regular expressions, and compiles none.
func (s Scope) Parse(texts ...string) ([]Selector, error) {
	selectors := make([]Selector, len(texts))
	for i, text := range texts {
		if text == Everything {
			continue
		}
		matchers, needsLabel, err := parse(text)
		if err != nil {
			return nil, err
		}
		if !needsLabel {
			return nil,
				fault.New(fault.BadRequest, "selector %.200q needs a matcher that refuses the empty string", text)
		}
		selectors[i] = matchers
	}
	return s.Narrow(selectors), nil
}

// parse reads one selector, and reports whether any of its matchers refuses the empty string.
func parse(text string) (s Selector, needsLabel bool, _ error) {
	d := disguise(text)
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(d.text)
	if err == nil {
		needsLabel, err = d.restore(matchers, posrange.PositionRange{End: posrange.Pos(len(text))})
	}
	if err != nil {
		return nil, false, fault.New(fault.BadRequest, "selector %.200q: %.1000v", text, err)
	}
	s = make(Selector, len(matchers))
	for i, m := range matchers {
		s[i] = Matcher{m.Type, m.Name, m.Value}
	}
	return s, needsLabel, nil
}

// ParseExpr is p.ParseExpr, but compiles no regular expression. So the result's matchers can be read, but not run.
func ParseExpr(p parser.Parser, query string) (parser.Expr, error) {
	d := disguise(query)
	expr, err := p.ParseExpr(d.text)
	if err != nil {
		return nil, err
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if s, ok := node.(*parser.VectorSelector); ok {
			var needsLabel bool
			if needsLabel, err = d.restore(s.LabelMatchers, s.PosRange); err == nil && !needsLabel {
				err = d.errorAt(s.PosRange, errors.New("vector selector must contain at least one non-empty matcher"))
			}
		}
		return err
	})
	return expr, err
}

// A disguised text has = or != in the place of each =~ and !~, and all else where it was. Prometheus's parser would
// compile the regular expressions, in time and memory that nothing bounds, and then run them on the empty string.
type disguised struct {
	text    string
	regexps []disguisedMatcher
}

type disguisedMatcher struct {
	at    posrange.Pos
	index int // within its braces
	kind  labels.MatchType
}

func disguise(text string) (d disguised) {
	var name, operator, item parser.Item
	changed, lexer, index := []byte(text), parser.Lex(text), 0
	for lexer.NextItem(&item); item.Typ != parser.EOF && item.Typ != parser.ERROR; lexer.NextItem(&item) {
		kind, isRegexp := regexpKinds[operator.Typ]
		switch {
		case item.Typ == parser.COMMENT:
			continue
		case item.Typ == parser.LEFT_BRACE:
			index = 0
		case item.Typ == parser.COMMA:
			index++
		case item.Typ == parser.STRING && isRegexp && (name.Typ == parser.IDENTIFIER || name.Typ == parser.STRING):
			// Either refuses the empty string, so the parser leaves that check to restore.
			if copy(changed[operator.Pos:], "= "); len(item.Val) == len(`""`) {
				copy(changed[operator.Pos:], "!=")
			}
			d.regexps = append(d.regexps, disguisedMatcher{name.Pos, index, kind})
		}
		name, operator = operator, item
	}
	d.text = string(changed)
	return d
}

var regexpKinds = map[parser.ItemType]labels.MatchType{
	parser.EQL_REGEX: labels.MatchRegexp, parser.NEQ_REGEX: labels.MatchNotRegexp,
}

// restore gives the matchers of the selector at a place their types back, and checks their regular expressions.
// It reports whether any of them refuses the empty string.
func (d disguised) restore(matchers []*labels.Matcher, place posrange.PositionRange) (needsLabel bool, _ error) {
	positions := make([]posrange.Pos, len(matchers))
	first, _ := slices.BinarySearchFunc(d.regexps, place.Start, func(m disguisedMatcher, at posrange.Pos) int {
		return cmp.Compare(m.at, at)
	})
	for _, m := range d.regexps[first:] {
		if m.at >= place.End {
			break
		}
		matchers[m.index].Type, positions[m.index] = m.kind, m.at
	}
	for i, m := range matchers {
		accepts, err := Matcher{m.Type, m.Name, m.Value}.acceptsEmpty()
		if err != nil {
			return false, d.errorAt(posrange.PositionRange{Start: positions[i], End: place.End}, err)
		}
		needsLabel = needsLabel || !accepts
	}
	return needsLabel, nil
}

func (d disguised) errorAt(place posrange.PositionRange, err error) error {
	return &parser.ParseErr{PositionRange: place, Err: err, Query: d.text}
}

func (m Matcher) acceptsEmpty() (bool, error) {
	if !m.isRegexp() {
		return (m.Value == "") != m.isNegated(), nil
	}
	if values := alternatives(m.Value); values != nil {
		return slices.Contains(values, "") != m.isNegated(), nil
	}
	tree, err := syntax.Parse(m.Value, patternFlags)
	return err == nil && matchesEmpty(tree) != m.isNegated(), err
}

func matchesEmpty(re *syntax.Regexp) bool {
	switch re.Op {
	case syntax.OpEmptyMatch, syntax.OpStar, syntax.OpQuest, syntax.OpNoWordBoundary,
		syntax.OpBeginLine, syntax.OpEndLine, syntax.OpBeginText, syntax.OpEndText:
		return true
	case syntax.OpCapture, syntax.OpPlus:
		return matchesEmpty(re.Sub[0])
	case syntax.OpRepeat:
		return re.Min == 0 || matchesEmpty(re.Sub[0])
	case syntax.OpAlternate:
		return slices.ContainsFunc(re.Sub, matchesEmpty)
	case syntax.OpConcat:
		return !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !matchesEmpty(sub) })
	default:
		return false
	}
}
