package promql

import (
	"cmp"
	"errors"
	"sync"
	"time"

	prometheus "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/stack"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	// Version is the release of Prometheus whose language this is. Grafana chooses its calls by it.
	Version = "3.16.0"
	// DefaultLookback is how long, in milliseconds, a sample stands for its series.
	DefaultLookback = 5 * 60 * 1000
	// MaxSteps limits the points of one series. It is three years of seconds.
	MaxSteps = 100_000_000
	// MaxOperators limits the selectors, functions, operators and numbers of one query.
	MaxOperators = 400
)

// A Plan is a compiled query, for one run of it.
type Plan struct {
	// Type is the type of the expression. A scalar is the series without labels, and a string is Text.
	Type parser.ValueType
	Text string
	// Order is how an instant vector should be listed, or nil if that is by labels, as a stream always is.
	Order *Order
	// Zone is the request's, or nil for UTC.
	Zone *calendar.Zone

	// selectors are as the query spells them. They leave the plan only after scope has narrowed them. To narrow them
	// any sooner would show the scope's labels in the result of absent().
	selectors []selector.Selector
	scope     selector.Scope

	result vector
	// rawRange is set if the query is a range selector, whose samples are the result.
	rawRange *window
	// latest limits the samples that are read.
	latest int64

	lookback       int64
	checksLookback bool
	allowsPartial  bool
	combines       bool
	usesZone       bool
	isTimeWeighted bool
	hasAnchors     bool

	// origins has one for each selector, until they are verified. recompile then takes into account what differs.
	origins   []*origin
	recompile func() *Plan
	absent    absentShards

	operators, operatorBytes, streams, columnBytes, scalarSteps int
	// textBytes is what the names, patterns and replacements in its stages take as JSON.
	textBytes int
	// prepare is what must still be done before the result is opened. Each is done once,
	// so that a stream which is opened again sees the same scalars.
	prepare []func(*evaluation) error
	// hidden then looks for the duplicates that the filters of a partial result could hide.
	hidden []func(*evaluation, span) error

	mu    sync.Mutex
	notes annotations.Annotations
	// sparse is the longest interval of the series that missed steps for want of look-back.
	sparse     time.Duration
	sparseTail time.Duration
}

// Compile plans a request with PromQL or a Step. The plan reads only series in the scope. The Selectors of a request
// without PromQL have been narrowed already, when they were parsed. The errors are fault.BadRequest.
func Compile(req stream.Query, scope selector.Scope) (*Plan, error) {
	plan := &Plan{latest: series.MaxTime, scope: scope}
	plan.lookback, plan.checksLookback = cmp.Or(req.Lookback, DefaultLookback), req.CheckLookback
	plan.allowsPartial = req.AllowPartial
	var err error
	if plan.Zone, err = calendar.Load(req.Zone, req.ZoneRules); err != nil {
		return nil, fault.New(fault.BadRequest, "tz: %.100v; names look like Europe/Oslo", err)
	}
	compile := plan.compileQuery
	if req.PromQL == "" {
		compile, plan.scope = plan.compileStep, selector.Unlimited()
	}
	if err := compile(req, req.Ticks(plan.Zone)); err != nil {
		return nil, err
	}
	plan.combines = plan.result.stage == nil || plan.scalarSteps > 0
	if req.AllowPartial && plan.combines {
		return nil, errPartial
	}
	return plan, nil
}

var errPartial = fault.New(fault.BadRequest, "allow_partial cannot be used with a query that combines series: "+
	"a result that lacks a shard would look whole")

func (p *Plan) compileQuery(q stream.Query, ticks calendar.Ticks) error {
	expr, err := selector.ParseExpr(Parser, q.PromQL)
	if err == nil {
		if p.Zone != nil {
			padOffsets(expr)
		}
		start, end := time.UnixMilli(q.Start), time.UnixMilli(q.End)
		expr, err = prometheus.PreprocessExpr(expr, start, end, milliseconds(q.Step))
	}
	if err != nil {
		return fault.New(fault.BadRequest, "%.1000v", err)
	}
	if q.LastStepOnly {
		ticks.Start = ticks.Time(ticks.Through(q.End) - 1)
	}
	g, isInstant := newGrid(ticks, q.End), q.Step == 0
	p.recompile = func() *Plan {
		second := &Plan{Zone: p.Zone, scope: p.scope, lookback: p.lookback, allowsPartial: p.allowsPartial}
		c := &compiler{Plan: second, zone: p.Zone, verified: p.origins}
		c.query(expr, g, isInstant) // which has compiled before
		return second
	}
	c := &compiler{Plan: p, zone: p.Zone}
	c.query(expr, g, isInstant)
	return c.err
}

func (c *compiler) query(expr parser.Expr, g grid, isInstant bool) {
	c.Type = expr.Type()
	switch {
	case c.Type == parser.ValueTypeVector && isInstant:
		c.result, c.Order = c.instantVector(expr, g)
	case c.Type == parser.ValueTypeVector:
		c.result = c.vector(expr, g)
	case c.Type == parser.ValueTypeScalar:
		c.result = asVector(c.scalar(expr, g))
	case !isInstant:
		c.fail("invalid expression type %q for range query, must be Scalar or instant Vector",
			parser.DocumentedType(c.Type))
	case c.Type == parser.ValueTypeString:
		c.Text, c.result = text(expr), asVector(constant(grid{Ticks: g.Ticks}, 0))
	default:
		c.matrix(unwrap(expr), g)
	}
	if c.operators > MaxOperators {
		c.fail("the query has %d operators; the limit is %d", c.operators, MaxOperators)
	}
}

// compileStep plans the points of req's series at a fixed step. With Agg, the point at t is that
// function of the samples in [t, t+step). Without, it is what the selector gives in PromQL.
func (p *Plan) compileStep(req stream.Query, ticks calendar.Ticks) error {
	if ticks.AreEven() {
		// Every step beyond the range gives the same points, and this one cannot overflow.
		ticks.Step = min(ticks.Step, req.End-req.Start+1)
	}
	g := newGrid(ticks, req.End)
	w := &window{Grid: g, Function: selectValue, Range: p.lookback}
	if req.Agg != "" {
		w.Function, w.Range, w.Offset = string(req.Agg)+"_over_time", g.Step, 1-g.Step
	}
	if req.Agg == stream.TimeWeighted {
		w.Function, w.Lookback, w.Until, p.isTimeWeighted = timeWeighted, p.lookback, req.End+1, true
	}
	p.Type, p.selectors, p.latest, p.operators, p.streams = parser.ValueTypeVector, req.Selectors, req.End, 1, 1
	p.operatorBytes, p.columnBytes = foldBytes(g), g.columnBytes()
	p.result = vector{grid: g, selectors: req.Selectors, stage: &stage{Operations: []operation{{Window: w}}}}
	return CheckAgg(string(req.Agg))
}

// CheckAgg reports why agg cannot be a request's Agg.
func CheckAgg(agg string) error {
	if _, known := totals[agg+"_over_time"]; !known && !stream.Agg(agg).LooksBack() {
		return fault.New(fault.BadRequest, "agg is %.64q, and not min, max, avg, sum, count, last or twa", agg)
	}
	return nil
}

// CombinesSeries reports whether a series of the result can depend on more than one stored series,
// other than by their coming to have the same labels.
func (p *Plan) CombinesSeries() bool { return p.combines }

// UsesZone reports whether a range or an offset in req's Query would follow a zone's calendar. Its errors are Compile's.
func UsesZone(req stream.Query) (bool, error) {
	req.Zone, req.ZoneRules = "Europe/Oslo", "" // any zone but UTC gives the same answer
	plan, err := Compile(req, selector.Unlimited())
	return err == nil && plan.usesZone, err
}

// Streams returns the most streams that the plan has open from the tree at once.
func (p *Plan) Streams() int { return p.streams }

// ColumnBytes returns what the values of one record take, in the stream with the most steps.
func (p *Plan) ColumnBytes() int { return p.columnBytes }

// Bytes returns the plan's fixed share of memory on the root.
func (p *Plan) Bytes() int {
	const copies = 3 // of a stage, while it is encoded
	return p.operatorBytes + 8*p.scalarSteps + copies*(p.textBytes+p.zoneBytes()) + p.Zone.Bytes()
}

// StageBytes bounds the size of all the plan's stages, as they are sent to one child.
func (p *Plan) StageBytes() int {
	return 512*p.operators + 21*p.scalarSteps + p.textBytes + p.zoneBytes()
}

// zoneBytes is what the zone's rules take in all the stages.
func (p *Plan) zoneBytes() int { return p.streams * len(p.Zone.Rules()) }

// An evaluation is one opening of a plan.
type evaluation struct {
	*Env
	plan *Plan
	tree Opener
	// template has the fields that all requests to the tree share: the shards, and what to do if one is missing.
	template stream.Request
	// place is that of the column which a ranked vector is emitting.
	place listingPlace
}

func (ev *evaluation) note(note error) { ev.plan.note(note) }

// Open returns the result as Piece records, from req.After to req.Through and for req.Shards.
// For a request with a Stage, tree must return the merge of the streams that answer it.
func (p *Plan) Open(env *Env, req stream.Request, tree Opener) stream.Source {
	return records(func(send func(stream.Record) error) error {
		stack.GrowDeep()
		sent := req.After.Clone()
		for {
			err := p.run(env, req, tree, func(record stream.Record) error {
				if p.combines { // or it has no joins
					sent.Set(record.Position())
				}
				return send(record)
			})
			if !errors.Is(err, errTablesRefused) {
				return err
			}
			req.After = sent.Clone()
		}
	}).source()
}

// run sends the result that answers req.
func (p *Plan) run(env *Env, req stream.Request, tree Opener, send func(stream.Record) error) error {
	ev := &evaluation{Env: env, plan: p, tree: p.absent.notedIn(tree), template: templateOf(req)}
	switch err := p.verifyOrigins(ev); {
	case err != nil:
		return err
	case !p.combines && p.result.stage != nil:
		ev.template.Thin = req.Thin // storage can thin the result by thinning what it reads
	case req.AllowPartial:
		return errPartial
	case req.Thin > 1:
		send = thinned(req, send)
	}
	for ; len(p.prepare) > 0; p.prepare = p.prepare[1:] {
		if err := p.prepare[0](ev); err != nil {
			return err
		}
	}
	l, s := &layout{Grid: p.result.grid, Grouping: allLabels}, spanOf(req)
	for ; len(p.hidden) > 0; p.hidden = p.hidden[1:] {
		if err := p.hidden[0](ev, s); err != nil {
			return err
		}
	}
	ev.tree = p.absent.leftOutOf(tree)
	if err := p.absent.sendGaps(req, send); err != nil {
		return err
	}
	if p.rawRange != nil {
		return rawRange(env, p.rawRange, s, p.result.read(ev, nil, s.wholeSeries()))(send)
	}
	if p.result.pieces != nil {
		return p.result.pieces(ev, s)(send)
	}
	result := p.result.regrouped(ev, l, s)
	if stage := p.result.stage; stage != nil && len(stage.Relabels) > 0 || p.result.broadcast != nil {
		result = fold(env, l.Grid, s, result)
	}
	return result(send)
}

// thinned leaves out the pieces of the series that req does not keep.
func thinned(req stream.Request, send func(stream.Record) error) func(stream.Record) error {
	return func(record stream.Record) error {
		if record.Kind() == stream.Piece && !req.Keeps(record.Key()) {
			return nil
		}
		return send(record)
	}
}
