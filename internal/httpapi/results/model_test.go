package results

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query"
)

const hour, day int64 = calendar.Day / 24, calendar.Day

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// A cluster is some series in maps, and the real engine over them.
type cluster struct {
	*rand.Rand
	series  map[string]map[int64]float64
	changed []int64 // the times of all samples that have come or gone
	edits   uint64
	cutoff  int64
	// lagging, if set, has the tallies that one replica goes on giving, by their questions.
	lagging, last map[string]stream.Tally
	// before and after, if set, happen once, around the next computation.
	before, after func()
	failsMidway   bool
	computedFrom  int64 // by the last computation
	// afterCheck, if set, happens once, after the next version has been taken.
	afterCheck func()
	// A version tells times of versionUnit apart.
	versionUnit int64
	// A computation takes cost, and each of the checks of a version checkCost.
	cost, checkCost time.Duration
	checks          int
	isPruned        bool
}

func (c *cluster) pieces(req stream.Query) (list recordList) {
	filter := must(selector.Compile(req.Selectors))
	for _, name := range slices.Sorted(maps.Keys(c.series)) {
		key := series.Key(name)
		if !filter.Matches(key) || len(req.Through) > 0 && bytes.Compare(key, req.Through) > 0 {
			continue
		}
		var all, run chunk.Samples
		for _, t := range slices.Sorted(maps.Keys(c.series[name])) {
			all.Append(t, c.series[name][t])
		}
		for all = all.Between(max(req.Start, c.cutoff), req.End); all.Len() > 0; {
			run, all = all.Cut()
			list = append(list, stream.AppendPiece(nil, key, run.Summarize(), new(chunk.Encoder).Append(nil, run)))
		}
	}
	return list
}

func (c *cluster) open(ctx context.Context, req stream.Query, who query.Client) (backend.Source, error) {
	switch {
	case who.Plan != nil:
		happen(&c.before)
		c.computedFrom = req.Start
		time.Sleep(c.cost)
		raw := func(req stream.Request) stream.Source { return new(c.pieces(stream.Query{Request: req})) }
		return &frames{Source: who.Plan.OpenAlone(ctx, req.Request, raw), cluster: c}, nil
	case req.Tally == nil: // all shards have the same cutoff
		return &frames{Source: new(recordList)}, nil
	case req.Start < c.cutoff:
		return nil, fault.Expired(c.cutoff)
	case req.Version:
		isElsewhere := func(t int64) bool {
			return t/c.versionUnit < req.Start/c.versionUnit || t/c.versionUnit > req.End/c.versionUnit
		}
		c.checks++
		time.Sleep(c.checkCost)
		defer happen(&c.afterCheck)
		version := stream.Version{ID: 1 + uint64(len(slices.DeleteFunc(slices.Clone(c.changed), isElsewhere)))}
		return &frames{Source: &recordList{stream.AppendTallied(nil, 0, stream.ShardTally{Version: version})}}, nil
	}
	tally, question := stream.ShardTally{Edit: c.edits}, fmt.Sprint(req.Selectors, req.Start, req.End)
	for _, piece := range c.pieces(req) {
		tally.Add(piece.Key(), piece.Summary())
	}
	if old, lags := c.lagging[question]; lags {
		tally.Tally, tally.Unconfirmed = old, old != tally.Tally
	}
	c.last[question] = tally.Tally
	return &frames{Source: &recordList{stream.AppendTallied(nil, 0, tally)}}, nil
}

func happen(event *func()) {
	if f := *event; f != nil {
		*event = nil
		f()
	}
}

type recordList []stream.Record

func (l *recordList) Close() {}
func (l *recordList) Next() (first stream.Record, _ error) {
	if len(*l) == 0 {
		return nil, io.EOF
	}
	first, *l = (*l)[0], (*l)[1:]
	return first, nil
}

// frames is a backend.Source.
type frames struct {
	stream.Source
	cluster *cluster // set for a computation
	sent    int
}

func (f *frames) IsPruned() bool           { return f.cluster != nil && f.cluster.isPruned }
func (f *frames) ID() string               { return "" }
func (f *frames) Context() context.Context { return context.Background() }
func (f *frames) Done(frame *flow.Buffer)  { clear(frame.Bytes) }
func (f *frames) Next(context.Context) (*flow.Buffer, error) {
	record, err := f.Source.Next()
	if f.sent++; f.cluster != nil && f.cluster.failsMidway && f.sent == 2 {
		err = fault.New(fault.Unavailable, "a leaf has died")
	}
	if err != nil && f.cluster != nil {
		happen(&f.cluster.after)
	}
	return &flow.Buffer{Bytes: bytes.Clone(record)}, err
}

// sample picks a series, and a whole hour of the last days.
func (c *cluster) sample() (map[int64]float64, int64) {
	return c.series[pick(c.Rand, slices.Sorted(maps.Keys(c.series))...)], (time.Now().UnixMilli()/hour - c.Int64N(8*24)) * hour
}

// pass lets some hours go by, with their live writes.
func (c *cluster) pass(hours int) {
	for range hours {
		time.Sleep(time.Hour)
		c.changed = append(c.changed, time.Now().UnixMilli())
		for _, key := range slices.Sorted(maps.Keys(c.series)) {
			if c.IntN(9) > 0 {
				c.series[key][time.Now().UnixMilli()] = float64(c.IntN(1000))
			}
		}
	}
}

// change does one of the things that a cache must notice, and returns what follows after the next query.
func (c *cluster) change() (sequel func()) {
	samples, t := c.sample()
	late := t + 1 + c.Int64N(hour-1)
	write := func() { samples[late], c.changed = 1000+c.Float64(), append(c.changed, t) }
	lose := func() { delete(samples, late); c.changed = append(c.changed, t) }
	editAnother := func() { c.edits, c.changed = c.edits+1, append(c.changed, t) } // so the next query is computed, with tallies
	switch c.IntN(12) {
	case 0:
		write()
	case 1: // a correction
		late, c.edits = t, c.edits+1
		write()
	case 2: // a deletion, or a loss
		late, c.edits = t, c.edits+c.Uint64N(2)
		lose()
	case 3: // retention moves, or is taken back
		c.cutoff = pick(c.Rand, series.MinTime, chunk.WindowStart(t)-2*day)
	case 4: // one of the two replicas lacks a saved write
		c.lagging = maps.Clone(c.last)
		write()
	case 5: // a sample comes during a query, and is lost later
		editAnother()
		c.before = write
		return lose
	case 6: // it is deleted before that query ends
		editAnother()
		c.before, c.after = write, func() { lose(); c.edits++ }
	case 7:
		editAnother()
		c.failsMidway = true
	default:
		c.pass(1 + c.IntN(5))
	}
	return nil
}

var expressions = []string{
	"a", "sum(sum_over_time(a[3h]))", "max_over_time(sum by (x) (a)[1d:1h])", "sum_over_time(a[1d]) / on (x, y) sum_over_time(b[1d] offset 2d)",
	"max_over_time(b[6h] offset -1d)", "topk(1, increase(a[9h]))", "a - a @ end()", "a - a @ start()", "sum_over_time(b[range() + 1h])", "a * scalar(max(b))",
	"a > 990", "a[3d]", "histogram_quantile(0.5, last_over_time(a[3d]))", "absent(b)",
}

// describe returns all that a client gets to see.
func describe(records func(func(stream.Record, error) bool), plan *promql.Plan) (_ string, err error) {
	var text strings.Builder
	for record, err := range records {
		if err != nil {
			return "", err
		}
		points := must(record.Samples(new(chunk.Decoder)))
		for i, t := range points.Times {
			fmt.Fprintf(&text, "%s %d %v\n", []byte(record.Key()), t, points.Values[i])
		}
	}
	return fmt.Sprint(text.String(), slices.Sorted(maps.Keys(plan.Notes()))), nil
}

func TestModelOfTheCache(t *testing.T) {
	long.Only(t)
	t.Parallel()
	var hits, lookups float64
	for seed := range 2 * len(expressions) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cache := runModel(t, rand.New(rand.NewPCG(uint64(seed), 0)), expressions[seed/2])
				hits, lookups = hits+testutil.ToFloat64(cache.lookups.WithLabelValues("hit")), lookups+modelQueries
			})
		})
	}
	if hits < lookups/10 && !t.Failed() {
		t.Errorf("only %v of %v queries were remembered", hits, lookups)
	}
}

const modelQueries = 150

func compile(req *stream.Query) (*promql.Plan, error) {
	return promql.Compile(*req, selector.Unlimited())
}

func newCluster(r *rand.Rand) (*cluster, *Cache) {
	c := &cluster{Rand: r, series: map[string]map[int64]float64{}, cutoff: series.MinTime, last: map[string]stream.Tally{}, versionUnit: day}
	for i := range 6 {
		labels := map[string]string{"__name__": "ab"[i%2:][:1], "x": fmt.Sprint(i / 4), "y": fmt.Sprint(i / 2)}
		c.series[string(must(series.KeyFromMap(labels)))] = map[int64]float64{}
	}
	c.pass(9 * 24)
	return c, New(c.open, topology.Hold(&topology.Topology{Shards: 1}), flow.NewLedger(32<<20), nil)
}

func runModel(t *testing.T, r *rand.Rand, expression string) *Cache {
	c, cache := newCluster(r)
	ledger := cache.ledger
	var req stream.Query
	var length, age int64
	var sequel func()
	byID := make(map[ID]string)
	for i := range modelQueries {
		if i == 0 || r.IntN(12) == 0 { // a dashboard mostly keeps its settings
			req = stream.Query{PromQL: expression, Step: pick(r, hour, 3*hour, 3*hour, day, 0), Zone: pick(r, "", "", "", "Europe/Oslo")}
			length, age = pick(r, 3*day, 5*day+1), pick(r, 0, 0, day, -day)
		}
		if sequel != nil { // and then the same query again
			happen(&sequel)
		} else {
			if r.IntN(2) == 0 {
				sequel = c.change()
			}
			req.Lookback, req.End = pick(r, 2*hour, 2*hour, 2*hour, 2*hour, 1), time.Now().UnixMilli()-age-pick(r, 0, 0, 0, 3*hour)
		}
		if req.Start = req.End - length; req.Step == 0 || strings.HasSuffix(expression, "]") {
			req.Start, req.Step = req.End, 0
		}

		// The query sees what happens before its computation only if it computes those steps.
		want, isRaced := c.right(t.Context(), req), c.before != nil
		who := query.Client{Plan: must(promql.Compile(req, selector.Unlimited()))}
		result := must(cache.Open(t.Context(), req, who, compile))
		got, err := describe(result.Records(), who.Plan)
		if id, isRemembered := result.ID(); isRemembered {
			byID[id] = cmp.Or(byID[id], got)
			got = byID[id]
		}
		if result.Close(); got != want && !isRaced && (err == nil || !c.failsMidway) {
			t.Fatalf("WRONG ANSWER to query %d, %+v: %v", i, req, err)
		}
		if ledger.Reserved() != 0 || ledger.Lent() > ledger.Size()/cacheShare {
			t.Fatalf("the ledger has %d bytes reserved and %d lent", ledger.Reserved(), ledger.Lent())
		}
		c.lagging, c.before, c.after, c.failsMidway = nil, nil, nil, false
	}
	return cache
}

func TestASlidingDashboardComputesOnlyToday(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, cache := newCluster(rand.New(rand.NewPCG(1, 0)))
		for i := range 30 {
			now := time.Now().UnixMilli()
			req := stream.Query{PromQL: "sum(max_over_time(a[1h]))", Step: hour, Request: stream.Request{Start: now - 7*day, End: now}}
			who := query.Client{Plan: must(compile(&req))}
			result := must(cache.Open(t.Context(), req, who, compile))
			must(describe(result.Records(), who.Plan))
			want := chunk.WindowStart(now)
			if result.Close(); i%24 == 0 { // the first of a day
				want = req.Start
			}
			if c.computedFrom != want {
				t.Errorf("after %d hours, it computed the last %d", i, (now-c.computedFrom)/hour)
			}
			c.pass(1)
		}
	})
}
