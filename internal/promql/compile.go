package promql

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/promql/aggregate"
)

// A compiler turns a parsed expression into a Plan. It goes on after an error, and keeps the first.
type compiler struct {
	*Plan
	err error
	// zone has the calendar that whole days follow. It is nil for UTC, and inside a subquery.
	zone *calendar.Zone
	// verified has the origins of the first plan, if this is the second.
	verified []*origin
	// parts is set if the answer keeps an order that its own values and labels do not show.
	parts []rankedPart
}

func (c *compiler) fail(format string, args ...any) {
	if c.err == nil {
		c.err = fault.New(fault.BadRequest, format, args...)
	}
}

// unwrap removes parentheses, and the parser's mark on an expression that is the same at every step.
// A window finds that out for itself, and what follows it costs no more than for any series.
func unwrap(expr parser.Expr) parser.Expr {
	for {
		switch e := expr.(type) {
		case *parser.ParenExpr:
			expr = e.Expr
		case *parser.StepInvariantExpr:
			expr = e.Expr
		default:
			return expr
		}
	}
}

// count adds an operator to the plan, with the memory that it may hold on the root.
func (c *compiler) count(expr parser.Expr, g grid) {
	// An operator that combines series has a cell in each of its forms: read, folded, encoded and finished.
	const fewColumns, cellColumns = 4, 24
	columns := fewColumns
	switch e := unwrap(expr).(type) {
	case *parser.AggregateExpr:
		columns = cellColumns
	case *parser.BinaryExpr:
		if e.VectorMatching != nil {
			columns = cellColumns
		}
	}
	c.operators++
	c.operatorBytes += pointwiseBytes + columns*g.columnBytes()
}

// sends counts texts that go down the tree with v, if the tree computes that.
func (c *compiler) sends(v vector, texts ...string) {
	if v.runsInTree() {
		c.textBytes += jsonBytes(texts...)
	}
}

// relabel applies label_replace or label_join.
func (c *compiler) relabel(v vector, r *relabel) vector {
	c.sends(v, r.Target, r.Text, r.Pattern)
	c.sends(v, r.Sources...)
	return v.relabel(r)
}

// vector compiles an expression whose result is series.
func (c *compiler) vector(expr parser.Expr, g grid) vector {
	v := c.operation(expr, g)
	if i := slices.IndexFunc(c.parts, func(p rankedPart) bool { return p.expr == unwrap(expr) }); i >= 0 {
		return v.ranked(i, c.parts[i].order)
	}
	return v
}

func (c *compiler) operation(expr parser.Expr, g grid) vector {
	c.count(expr, g)
	switch e := unwrap(expr).(type) {
	case *parser.VectorSelector:
		return c.instant(e, g, selectValue)
	case *parser.Call:
		return c.call(e, g)
	case *parser.AggregateExpr:
		return c.aggregate(e, g)
	case *parser.BinaryExpr:
		return c.binary(e, g)
	case *parser.UnaryExpr:
		v := c.vector(e.Expr, g)
		if e.Op != parser.SUB {
			return v
		}
		negate := &pointwise{Grid: g, Operator: "*", Args: []*scalar{constant(g, -1)}}
		return v.then(operation{Pointwise: negate}).dropName()
	}
	c.fail("%.200s is not supported", expr)
	return asVector(constant(g, 0))
}

func (c *compiler) scalar(expr parser.Expr, g grid) *scalar {
	c.count(expr, g)
	switch e := unwrap(expr).(type) {
	case *parser.NumberLiteral:
		return constant(g, e.Val)
	case *parser.UnaryExpr:
		if e.Op != parser.SUB {
			return c.scalar(e.Expr, g)
		}
		return &scalar{Grid: g, Operator: "*", Left: c.scalar(e.Expr, g), Right: constant(g, -1)}
	case *parser.BinaryExpr:
		return &scalar{Grid: g, Operator: c.operator(e), Left: c.scalar(e.LHS, g), Right: c.scalar(e.RHS, g)}
	case *parser.Call:
		switch e.Func.Name {
		case "time":
			return &scalar{Grid: g}
		case "pi":
			return constant(g, math.Pi)
		case "min_of", "max_of":
			left, right := c.scalar(e.Args[0], g), c.scalar(e.Args[1], g)
			return &scalar{Grid: g, Operator: operator(e.Func.Name), Left: left, Right: right, IsCall: true}
		case "scalar":
			return c.scalarOf(c.vector(e.Args[0], g))
		}
	}
	c.fail("%.200s is not supported", expr)
	return constant(g, 0)
}

// maxScalarSteps limits the steps of all scalar() calls in a query, whose values go down the tree in the request.
const maxScalarSteps = 24_000

// scalarOf returns a scalar whose values the root computes before anything else.
func (c *compiler) scalarOf(v vector) *scalar {
	s, single := constant(v.grid, math.NaN()), v.reduce(grouping{}, aggregate.Only)
	c.scalarSteps += v.grid.Steps
	if c.scalarSteps > maxScalarSteps {
		c.fail("the calls of scalar() have more than %d steps in all; use a longer step", maxScalarSteps)
	}
	c.prepare = append(c.prepare, func(ev *evaluation) error {
		var values []uint64
		err := single.everyBlock(ev)(func(c column) error {
			for _, value := range c.values {
				values = append(values, series.Bits(value)) // an absent value is a NaN too
			}
			return nil
		})
		s.Values = values
		return err
	})
	return s
}

// check has f look at each value of s before the query runs.
func (c *compiler) check(s *scalar, f func(*evaluation, float64) error) {
	c.prepare = append(c.prepare, func(ev *evaluation) error {
		return s.each(ev.Env, func(v float64) error { return f(ev, v) })
	})
}

// quantileArg compiles an argument that should lie between 0 and 1.
func (c *compiler) quantileArg(expr parser.Expr, g grid) *scalar {
	s := c.scalar(expr, g)
	c.check(s, func(ev *evaluation, q float64) error {
		if math.IsNaN(q) || q < 0 || q > 1 {
			ev.note(annotations.NewInvalidQuantileWarning(q, expr.PositionRange()))
		}
		return nil
	})
	return s
}

// instant compiles a selector without a range.
func (c *compiler) instant(e *parser.VectorSelector, g grid, function string) vector {
	w := &window{Grid: g, Function: function, Range: c.lookback}
	if e.Smoothed && function == selectValue {
		w.Function, w.Range, w.Smoothed = selectSmoothed, 0, true
	}
	return c.selection(e, w)
}

func (c *compiler) rangeSelection(e *parser.MatrixSelector, w *window) vector {
	selector := e.VectorSelector.(*parser.VectorSelector)
	w.Range, w.Anchored, w.Smoothed = e.Range.Milliseconds(), selector.Anchored, selector.Smoothed
	c.hasAnchors = c.hasAnchors || w.hasAnchors()
	return c.selection(selector, w)
}

// selection returns the stage that applies w to a selector's series.
func (c *compiler) selection(e *parser.VectorSelector, w *window) vector {
	w.Lookback = c.lookback
	c.place(w, e.OriginalOffset, e.Timestamp)
	v := vector{grid: w.Grid, stage: &stage{Operations: []operation{{Window: w}}}}
	var matchers selector.Selector
	for _, m := range e.LabelMatchers {
		matchers = append(matchers, selector.Matcher{Type: m.Type, Name: m.Name, Value: m.Value})
		if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual {
			v.stage.Name = m.Value
		}
	}
	c.sends(v, v.stage.Name)
	v.selectors = []selector.Selector{matchers}
	o := &origin{selectors: v.selectors, stage: v.stage}
	v.agreement = o.assume
	if c.verified != nil {
		verified := c.verified[len(c.origins)]
		v.selectors[0], o.differing, o.like = verified.selectors[0], verified.differing, verified.like
	}
	c.selectors, c.origins = append(c.selectors, matchers), append(c.origins, o)
	c.streams++
	c.operatorBytes += foldBytes(w.Grid)
	c.columnBytes = max(c.columnBytes, w.Grid.columnBytes())
	return v
}

func (c *compiler) at(t *int64) *int64 {
	if t != nil && (*t < series.MinTime || *t > series.MaxTime) {
		c.fail("the time after @ lies outside the years 1 to 9999; it is in seconds, not milliseconds")
		return nil
	}
	return t
}

// defaultSubqueryStep is Prometheus's default interval of evaluation.
const defaultSubqueryStep = 60_000

// subquery compiles the inner expression, and sets the range of w, the window over it.
func (c *compiler) subquery(e *parser.SubqueryExpr, w *window, compile func(parser.Expr, grid) vector) vector {
	w.Range = e.Range.Milliseconds()
	c.place(w, e.OriginalOffset, e.Timestamp)
	step := cmp.Or(e.Step.Milliseconds(), defaultSubqueryStep)
	first, last := w.needs()
	// A subquery's steps are the multiples of its step since 1970.
	start := first + (step-first%step)%step
	g := newGrid(calendar.Ticks{Start: start, Step: step}, last)
	if w.Grid.Steps == 0 {
		g.Steps = 0
	}
	if g.Steps > MaxSteps {
		c.fail("a subquery has %d steps; the limit is %d", g.Steps, MaxSteps)
	}
	c.operatorBytes += windowBytes
	defer func(zone *calendar.Zone) { c.zone = zone }(c.zone)
	c.zone = nil
	return compile(e.Expr, g)
}

func (c *compiler) binary(e *parser.BinaryExpr, g grid) vector {
	if e.LHS.Type() == parser.ValueTypeVector && e.RHS.Type() == parser.ValueTypeVector {
		return c.join(e, c.vector(e.LHS, g), c.vector(e.RHS, g))
	}
	op, verdict := c.operator(e), verdictOf(e)
	p := &pointwise{Grid: g, Operator: op, Verdict: verdict, ScalarFirst: e.LHS.Type() == parser.ValueTypeScalar}
	series, number := e.LHS, e.RHS
	if p.ScalarFirst {
		series, number, p.Verdict = number, series, max(verdict, keepRight)
	}
	p.Args = []*scalar{c.scalar(number, g)}
	v := c.vector(series, g)
	if e.Op.IsComparisonOperator() && !e.ReturnBool {
		return c.beforeFilter(v).then(operation{Pointwise: p})
	}
	return v.then(operation{Pointwise: p}).dropName()
}

// operator refuses those that only the parser knows, such as </ for native histograms.
func (c *compiler) operator(e *parser.BinaryExpr) operator {
	op := operator(e.Op.String())
	if !op.isKnown() && !e.Op.IsSetOperator() {
		c.fail("the operator %s is not supported", op)
	}
	return op
}

func verdictOf(e *parser.BinaryExpr) verdict {
	if e.ReturnBool {
		return asBool
	}
	return keepLeft
}

// join applies e's operator to two vectors.
func (c *compiler) join(e *parser.BinaryExpr, left, right vector) vector {
	names := slices.Concat(e.VectorMatching.MatchingLabels, e.VectorMatching.Include)
	c.sends(left, names...)
	c.sends(right, names...)
	op, verdict := c.operator(e), verdictOf(e)
	return joined(&join{operator: op, verdict: verdict, matching: e.VectorMatching}, left, right)
}

// beforeFilter keeps an operation that removes points from hiding two series with the same labels.
// A partial result must stay a stage, so it looks for them in a reading of its own.
func (c *compiler) beforeFilter(v vector) vector {
	if !c.allowsPartial || v.stage == nil {
		return v.distinct()
	}
	if !v.isDistinct() {
		c.hidden = append(c.hidden, v.duplicateCheck())
	}
	return v
}

func joined(j *join, left, right vector) vector {
	m := j.matching
	matching := groupingOf(!m.On, m.MatchingLabels)
	v := vector{grid: left.grid}
	v.nameless = left.nameless && (right.nameless || m.Card == parser.CardOneToOne) ||
		j.dropsName() && !overlap(m.Include, metadata)
	// A result is in order if its labels are those of its match group.
	switch {
	case m.Card == parser.CardOneToOne:
		v.sorted = v.nameless && matching.dropsName()
	case j.isSet():
		v.sorted = v.nameless && matching.equal(withoutName)
	}
	many, one := left, right
	if j.isSwapped() {
		many, one = right, left
	}
	v.agreement = many.agreementOfGroups().except(m.Include)
	if v.isUnion = j.operator == "or"; v.isUnion {
		v.agreement = agreementOfUnion(matching, left, right)
	}
	j.endsWithMany = j.isSet() && !v.isUnion && right.stage != nil && len(right.stage.Relabels) == 0
	if j.dropsName() && !matching.dropsName() {
		v.erased = metadata // which told match groups apart
	}
	if m.Card == parser.CardManyToOne || m.Card == parser.CardOneToMany {
		erased := m.Include
		if j.dropsName() {
			erased = slices.Concat(erased, metadata)
		}
		j.mayCollide = !many.membersAgreeOn(distinctness{alike: erased})
	}
	if many.isRanked {
		return j.keepingPlaces(v, matching, left, right)
	}
	v.broadcast = broadcastOf(j, matching, many, one)
	v.open = func(ev *evaluation, s span) columns {
		result := j.over(ev.Env, s.ofMembers(v.grid), left.side(ev, matching), right.side(ev, matching))
		if v.sorted {
			return joinNeighbours(result)
		}
		return result
	}
	return v
}

func (c *compiler) aggregate(e *parser.AggregateExpr, g grid) vector {
	v, groups := c.vector(e.Expr, g), groupingOf(e.Without, e.Grouping)
	c.sends(v, e.Grouping...)
	switch e.Op {
	case parser.COUNT_VALUES:
		label := c.labelName(e.Param, "invalid label name %q")
		if !e.Without {
			groups.Labels = append(slices.Clone(groups.Labels), label)
		}
		return v.byValue(label).reduce(groups, "count")
	case parser.QUANTILE:
		q := c.quantileArg(e.Param, g)
		result := v.ofGroups(groups)
		result.open = func(ev *evaluation, s span) columns {
			return quantile(ev.Env, q, s.ofMembers(g), func(s span) columns { return v.members(ev, groups, nil, s) })
		}
		return result
	case parser.TOPK, parser.BOTTOMK:
		r := &rank{K: c.scalar(e.Param, g), Bottom: e.Op == parser.BOTTOMK}
		c.check(r.K, checkK)
		v = v.distinct()
		open := func(ev *evaluation, _ span) columns { return best(ev.Env, r, v.members(ev, groups, r, span{})) }
		return vector{grid: g, open: open, nameless: v.nameless, agreement: v.agreementOfGroups()}
	}
	r := aggregate.Reducer(e.Op.String())
	if !r.IsKnown() {
		c.fail("the aggregation %s is not supported", r)
	}
	return v.reduce(groups, r)
}

func checkK(_ *evaluation, k float64) error {
	switch {
	case math.IsNaN(k):
		return fault.New(fault.BadRequest, "Parameter value is NaN")
	case k >= math.MaxInt64:
		return fault.New(fault.BadRequest, "Scalar value %v overflows int64", k)
	}
	return nil
}

func text(expr parser.Expr) string {
	if literal, ok := unwrap(expr).(*parser.StringLiteral); ok {
		return literal.Val
	}
	panic(fmt.Sprintf("the parser let %T pass as a string", expr))
}

func (c *compiler) labelName(expr parser.Expr, complaint string) string {
	name := text(expr)
	if !model.UTF8Validation.IsValidLabelName(name) {
		c.fail(complaint, name)
	}
	return name
}
