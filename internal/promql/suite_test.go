package promql_test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	prometheus "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// Why a case of Prometheus's suite does not apply.
const (
	applies         = "applies"
	histograms      = "it selects a native histogram"
	experimental    = "it uses experimental syntax"
	startTimestamps = "it needs start timestamps"
	delayedNames    = "it needs names to be dropped late, which Prometheus does not do by default"
)

// TestPrometheusSuite runs Prometheus's own cases, from its module. Each runs on a
// sound tree, and on one with faults and tables of one cell, which must give the same bits.
func TestPrometheusSuite(t *testing.T) {
	if long.Short() {
		t.Skip("too large for a short run")
	}
	t.Parallel()
	s := &suite{counts: make(map[string]int)}
	promqltest.RunBuiltinTests(t, s)
	for _, reason := range slices.Sorted(maps.Keys(s.counts)) {
		t.Logf("%5d queries: %s", s.counts[reason], reason)
	}
	// The suite asks each case in several forms: as a range query too, and with @ added.
	if s.counts[applies] < 10_000 {
		t.Errorf("only %d queries were run", s.counts[applies])
	}
}

// A suite is the engine under test. It leaves the queries that do not apply to Prometheus.
type suite struct{ counts map[string]int }

func newEngine(options parser.Options, delayNames, useStarts bool) *prometheus.Engine {
	return prometheus.NewEngine(prometheus.EngineOpts{
		MaxSamples: 50_000_000, Timeout: time.Minute, EnableAtModifier: true, EnableNegativeOffset: true,
		NoStepSubqueryIntervalFn: func(int64) int64 { return 60_000 }, Parser: parser.NewParser(options),
		EnableDelayedNameRemoval: delayNames, UseStartTimestamps: useStarts,
	})
}

var (
	suiteEngine   = newEngine(promqltest.TestParserOpts, true, true)
	withoutStarts = newEngine(promqltest.TestParserOpts, true, false)
	defaultEngine = newEngine(parser.Options{EnableExperimentalFunctions: true}, false, false)
)

func (s *suite) NewInstantQuery(ctx context.Context, q storage.Queryable, _ prometheus.QueryOpts, text string, at time.Time) (prometheus.Query, error) {
	return s.newQuery(ctx, q, stream.Query{PromQL: text, Request: stream.Request{Start: at.UnixMilli(), End: at.UnixMilli()}})
}

func (s *suite) NewRangeQuery(ctx context.Context, q storage.Queryable, _ prometheus.QueryOpts, text string, start, end time.Time, step time.Duration) (prometheus.Query, error) {
	return s.newQuery(ctx, q, stream.Query{
		PromQL: text, Step: step.Milliseconds(),
		Request: stream.Request{Start: start.UnixMilli(), End: end.UnixMilli()},
	})
}

func (s *suite) newQuery(ctx context.Context, q storage.Queryable, req stream.Query) (prometheus.Query, error) {
	all, reason := classify(ctx, q, req)
	s.counts[reason]++
	if reason != applies {
		return finished{result: ask(ctx, suiteEngine, q, req)}, nil
	}
	sound := newTree(all, 3)
	result := answer(sound, req)
	if want, got := describe(result), describe(answer(sound.harsh(uint64(s.counts[applies]), 1), req)); got != want {
		panic(fmt.Sprintf("with passes and faults, %s gives\n%s\nand without\n%s", req.PromQL, got, want))
	}
	return finished{result: result}, nil
}

// classify says whether a query applies, and returns the stored series if it does.
func classify(ctx context.Context, q storage.Queryable, req stream.Query) ([]stored, string) {
	watched := &histogramWatch{Queryable: q}
	expected := ask(ctx, suiteEngine, watched, req)
	differs := func(engine *prometheus.Engine) bool {
		got := ask(ctx, engine, q, req)
		return describe(got) != describe(expected) || engine == withoutStarts && len(got.Warnings) != len(expected.Warnings)
	}
	_, suiteErr := parser.NewParser(promqltest.TestParserOpts).ParseExpr(req.PromQL)
	expr, defaultErr := promql.Parser.ParseExpr(req.PromQL)
	switch {
	case watched.seen:
		return nil, histograms
	case differs(withoutStarts):
		return nil, startTimestamps
	case suiteErr == nil && (defaultErr != nil || hasExperimentalAggregation(expr)):
		return nil, experimental
	case differs(defaultEngine):
		return nil, delayedNames
	}
	return floatsOf(ctx, q), applies
}

func hasExperimentalAggregation(expr parser.Expr) (found bool) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		aggregation, ok := node.(*parser.AggregateExpr)
		found = found || ok && aggregation.Op.IsExperimentalAggregator()
		return nil
	})
	return found
}

func ask(ctx context.Context, engine *prometheus.Engine, q storage.Queryable, req stream.Query) *prometheus.Result {
	start, end := time.UnixMilli(req.Start), time.UnixMilli(req.End)
	query, err := engine.NewInstantQuery(ctx, q, nil, req.PromQL, start)
	if req.Step > 0 {
		query, err = engine.NewRangeQuery(ctx, q, nil, req.PromQL, start, end, time.Duration(req.Step)*time.Millisecond)
	}
	if err != nil {
		return &prometheus.Result{Err: err}
	}
	return query.Exec(ctx)
}

// describe returns a result as text, in a fixed order.
func describe(r *prometheus.Result) string {
	if r.Err != nil {
		return "error"
	}
	lines := strings.Split(r.Value.String(), "\n")
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

type histogramWatch struct {
	storage.Queryable
	seen bool
}

func (w *histogramWatch) Querier(from, to int64) (storage.Querier, error) {
	querier, err := w.Queryable.Querier(from, to)
	return watchedQuerier{querier, w}, err
}

type watchedQuerier struct {
	storage.Querier
	watch *histogramWatch
}

func (q watchedQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	for set := q.Querier.Select(ctx, sorted, hints, matchers...); set.Next(); {
		samples := set.At().Iterator(nil)
		for kind := samples.Next(); kind != chunkenc.ValNone; kind = samples.Next() {
			q.watch.seen = q.watch.seen || kind != chunkenc.ValFloat
		}
	}
	return q.Querier.Select(ctx, sorted, hints, matchers...)
}

func floatsOf(ctx context.Context, q storage.Queryable) (all []stored) {
	querier, err := q.Querier(math.MinInt64, math.MaxInt64)
	if err != nil {
		panic(err)
	}
	defer querier.Close()
	for set := querier.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchEqual, "", "")); set.Next(); {
		key, err := series.KeyFromMap(set.At().Labels().Map())
		if err != nil {
			panic(fmt.Sprint(set.At().Labels(), err))
		}
		s, samples := stored{key: key}, set.At().Iterator(nil)
		for kind := samples.Next(); kind != chunkenc.ValNone; kind = samples.Next() {
			if kind == chunkenc.ValFloat {
				s.Append(samples.At())
			}
		}
		all = append(all, s)
	}
	return all
}

// answer runs a query on a tree, and gives it the form of Prometheus's results.
func answer(t *tree, req stream.Query) *prometheus.Result {
	matrix, plan, err := t.query(req)
	if err != nil {
		return &prometheus.Result{Err: err}
	}
	result := &prometheus.Result{Value: matrix, Warnings: plan.Notes()}
	switch {
	case req.Step > 0 || plan.Type == parser.ValueTypeMatrix:
	case plan.Type == parser.ValueTypeString:
		result.Value = prometheus.String{T: req.Start, V: plan.Text}
	case plan.Type == parser.ValueTypeScalar:
		result.Value = prometheus.Scalar{T: req.Start, V: matrix[0].Floats[0].F}
	default:
		if order := plan.Order; order != nil {
			element := func(s prometheus.Series) promql.Element {
				key, _ := series.KeyFromMap(s.Metric.Map())
				return order.Element(key, []float64{s.Floats[len(s.Floats)-1].F})
			}
			slices.SortStableFunc(matrix, func(a, b prometheus.Series) int { return order.Compare(element(a), element(b)) })
		}
		vector := prometheus.Vector{}
		for _, s := range matrix {
			vector = append(vector, prometheus.Sample{Metric: s.Metric, T: s.Floats[0].T, F: s.Floats[0].F})
		}
		result.Value = vector
	}
	return result
}

// finished is a query that has run.
type finished struct {
	prometheus.Query
	result *prometheus.Result
}

func (f finished) Exec(context.Context) *prometheus.Result { return f.result }
func (finished) Close()                                    {}
