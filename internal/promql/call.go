package promql

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	prometheus "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
)

// call compiles a function whose result is a vector.
func (c *compiler) call(e *parser.Call, g grid) vector {
	switch name := e.Func.Name; name {
	case "vector":
		return asVector(c.scalar(e.Args[0], g))
	case "sort", "sort_desc", "sort_by_label", "sort_by_label_desc":
		if g.Steps > 1 {
			c.note(annotations.NewSortInRangeQueryWarning(e.PositionRange()))
		}
		return c.vector(e.Args[0], g)
	case "absent":
		return c.vector(e.Args[0], g).absence(c.absentLabels(e.Args[0]))
	case "absent_over_time":
		return c.overRange(e, "count_over_time", g).absence(c.absentLabels(e.Args[0]))
	case "label_replace":
		return c.relabel(c.vector(e.Args[0], g), c.labelReplace(e.Args))
	case "label_join":
		return c.relabel(c.vector(e.Args[0], g), c.labelJoin(e.Args))
	case "histogram_quantile":
		return c.histogram(e, []*scalar{c.quantileArg(e.Args[0], g)}, g)
	case "histogram_fraction":
		return c.histogram(e, []*scalar{c.scalar(e.Args[0], g), c.scalar(e.Args[1], g)}, g)
	case "last_over_time", "first_over_time":
		return c.endOfRange(e, g)
	case "timestamp":
		if selector, ok := unwrap(e.Args[0]).(*parser.VectorSelector); ok {
			return c.instant(selector, g, selectTime).dropName()
		}
	}
	if prometheus.FunctionCalls[e.Func.Name] == nil {
		c.fail("the function %s is not supported", e.Func.Name)
		return asVector(constant(g, 0))
	}
	if slices.Contains(e.Func.ArgTypes, parser.ValueTypeMatrix) {
		return c.overRange(e, e.Func.Name, g).dropName()
	}
	p := &pointwise{Grid: g, Function: e.Func.Name}
	if len(e.Args) == 0 { // as in hour()
		return asVector(&scalar{Grid: g}).then(operation{Pointwise: p})
	}
	for _, arg := range e.Args[1:] {
		p.Args = append(p.Args, c.scalar(arg, g))
	}
	v := c.vector(e.Args[0], g)
	if p.Function == "clamp" || strings.HasPrefix(p.Function, "histogram_") { // these may give nothing
		v = c.beforeFilter(v)
	}
	return v.then(operation{Pointwise: p}).dropName()
}

// overRange compiles a function over a range selector or a subquery. It keeps the name.
func (c *compiler) overRange(e *parser.Call, function string, g grid) vector {
	w := &window{Grid: g, Function: function}
	var ranged parser.Expr
	for _, arg := range e.Args {
		switch {
		case arg.Type() == parser.ValueTypeMatrix:
			ranged = unwrap(arg)
		case function == "quantile_over_time":
			w.Args = append(w.Args, c.quantileArg(arg, g))
		case function == "double_exponential_smoothing":
			w.Args = append(w.Args, c.factorArg(arg, []string{"smoothing", "trend"}[len(w.Args)], g))
		case function == "integral":
			w.Args = append(w.Args, c.ruleArg(arg, g))
		default:
			w.Args = append(w.Args, c.scalar(arg, g))
		}
	}
	if subquery, ok := ranged.(*parser.SubqueryExpr); ok {
		return c.subquery(subquery, w, c.vector).then(operation{Window: w})
	}
	matrix := ranged.(*parser.MatrixSelector)
	v := c.rangeSelection(matrix, w)
	if w.Anchored {
		c.requireOneOf(prometheus.AnchoredSafeFunctions, e.Func.Name, "anchored")
	}
	if w.Smoothed {
		c.requireOneOf(prometheus.SmoothedSafeFunctions, e.Func.Name, "smoothed")
	}
	if name := v.stage.Name; name != "" && (function == "rate" || function == "increase") && !looksLikeCounter(name) {
		c.note(annotations.NewPossibleNonCounterInfo(name, matrix.PositionRange()))
	}
	return v
}

// factorArg compiles an argument of double_exponential_smoothing, which panics at a bad one.
func (c *compiler) factorArg(expr parser.Expr, name string, g grid) *scalar {
	s := c.scalar(expr, g)
	c.check(s, func(_ *evaluation, factor float64) error {
		if factor <= 0 || factor >= 1 {
			return fault.New(fault.BadRequest, "invalid %s factor. Expected: 0 < %cf < 1, got: %f", name, name[0], factor)
		}
		return nil
	})
	return s
}

// ruleArg compiles the argument that makes integral use left points, right points or trapezoids.
func (c *compiler) ruleArg(expr parser.Expr, g grid) *scalar {
	s := c.scalar(expr, g)
	c.check(s, func(ev *evaluation, rule float64) error {
		if rule != 0 && rule != 1 && rule != 2 {
			ev.note(annotations.NewInvalidIntegralStrategyWarning(rule, expr.PositionRange()))
		}
		return nil
	})
	return s
}

func looksLikeCounter(name string) bool {
	return slices.ContainsFunc([]string{"_total", "_sum", "_count", "_bucket"}, func(suffix string) bool {
		return strings.HasSuffix(name, suffix)
	})
}

func (c *compiler) requireOneOf(allowed map[string]struct{}, function, modifier string) {
	if _, ok := allowed[function]; !ok {
		names := strings.Join(slices.Sorted(maps.Keys(allowed)), ", ")
		c.fail("%s modifier can only be used with: %s - not with %s", modifier, names, function)
	}
}

func (c *compiler) histogram(e *parser.Call, args []*scalar, g grid) vector {
	buckets := e.Args[len(args)]
	v, h := c.vector(buckets, g), &histogram{args, buckets.PositionRange()}
	groups := grouping{Without: true, Labels: []string{model.BucketLabel}}
	result := v.ofGroups(groups)
	result.open = func(ev *evaluation, s span) columns { return h.over(ev, v.members(ev, groups, nil, s.ofMembers(g))) }
	return result.dropName()
}

func (c *compiler) labelReplace(args parser.Expressions) *relabel {
	r := &relabel{Text: text(args[2]), Sources: []string{text(args[3])}, Pattern: "^(?s:" + text(args[4]) + ")$"}
	var err error
	if r.Bytes, err = patternBytes(r.Pattern); err != nil {
		c.fail("invalid regular expression in label_replace(): %.200s", text(args[4]))
	}
	r.Target = c.labelName(args[1], "invalid destination label name in label_replace(): %s")
	return r
}

func (c *compiler) labelJoin(args parser.Expressions) *relabel {
	r := &relabel{Text: text(args[2])}
	for _, arg := range args[3:] {
		r.Sources = append(r.Sources, c.labelName(arg, "invalid source label name in label_join(): %s"))
	}
	r.Target = c.labelName(args[1], "invalid destination label name in label_join(): %s")
	return r
}

// absentLabels returns the labels that a selector fixes by one equality each.
func (c *compiler) absentLabels(expr parser.Expr) series.Key {
	expr = unwrap(expr)
	if matrix, ok := expr.(*parser.MatrixSelector); ok {
		expr = matrix.VectorSelector
	}
	selector, ok := expr.(*parser.VectorSelector)
	if !ok {
		return nil
	}
	var key series.Key
	seen := make(map[string]bool)
	for _, m := range selector.LabelMatchers {
		if slices.Contains(metadata, m.Name) {
			continue
		}
		var value []byte
		if m.Type == labels.MatchEqual && !seen[m.Name] {
			value, seen[m.Name] = []byte(m.Value), true
		}
		var err error
		if key, err = setLabel(nil, key, m.Name, value); err != nil {
			c.fail("%v", err)
		}
	}
	return key
}
