package promql_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	prometheus "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

var aggs = []stream.Agg{"", "min", "max", "avg", "sum", "count", "last"}

// data is a list of series, in key order.
type data []chunk.Samples

func nameOf(i int) string { return fmt.Sprintf("s%04d", i) }

func keyOf(i int) series.Key {
	key, _ := series.NewKey(series.Label{Name: "id", Value: nameOf(i)})
	return key
}

// records is a Source that ends with err.
type records struct {
	list []stream.Record
	err  error
}

func (r *records) Next() (stream.Record, error) {
	if len(r.list) == 0 {
		return nil, r.err
	}
	first := r.list[0]
	r.list = r.list[1:]
	return first, nil
}

func (r *records) Close() {}

// scan answers a raw request in pieces of at most size samples. Odd sizes add progress.
func (d data) scan(req stream.Request, size int) *records {
	var encoder chunk.Encoder
	raw := &records{err: io.EOF}
	for i, samples := range d {
		key, start := keyOf(i), req.Start
		if req.After.Covers(series.Cursor{Key: key, Time: series.EndOfSeries}) {
			continue
		}
		if slices.Equal(key, req.After.Key) {
			start = max(start, req.After.Time+1)
		}
		for rest := samples.Between(start, req.End); rest.Len() > 0; {
			piece, _ := rest.Slice(0, min(size, rest.Len())).Cut()
			rest = rest.Slice(piece.Len(), rest.Len())
			raw.list = append(raw.list, stream.AppendPiece(nil, key, piece.Summarize(), encoder.Append(nil, piece)))
			if size%4 == 1 {
				raw.list = append(raw.list, stream.AppendProgress(nil, nil))
			}
		}
		if size%2 == 1 {
			raw.list = append(raw.list, stream.AppendProgress(nil, key))
		}
	}
	return raw
}

// resample answers a request with a Step from one shard. working may be nil.
func resample(t testing.TB, req stream.Query, working func() error, raw promql.Opener) stream.Source {
	plan, err := promql.Compile(req, selector.Unlimited())
	if err != nil {
		t.Fatal(err)
	}
	env := newTree(nil, 1).env()
	if working != nil {
		env.Working = working
	}
	return plan.Open(env, req.Request, func(req stream.Request) stream.Source { return promql.OpenShard(env, req, raw) })
}

func always(source stream.Source) promql.Opener {
	return func(stream.Request) stream.Source { return source }
}

type point struct {
	series string
	time   int64
	bits   uint64
}

// points resamples d, and checks the rules that every stream must keep.
func (d data) points(t *testing.T, req stream.Query, size int) (points []point) {
	t.Helper()
	source := resample(t, req, nil, func(raw stream.Request) stream.Source { return d.scan(raw, size) })
	defer source.Close()
	var decoder chunk.Decoder
	for cursor := req.After.Clone(); ; {
		record, err := source.Next()
		if errors.Is(err, io.EOF) {
			return points
		} else if err != nil {
			t.Fatal(err)
		}
		if record.Kind() == stream.Piece {
			samples, err := decoder.Decode(record.Chunk())
			if err != nil {
				t.Fatal(err)
			}
			if samples.Summarize() != record.Summary() || cursor.Covers(record.First()) {
				t.Fatalf("piece %s %+v after %v is out of order or wrongly summarised", record.Key(), record.Summary(), cursor)
			}
			for i, at := range samples.Times {
				points = append(points, point{string(record.Key().Get("id")), at, series.Bits(samples.Values[i])})
			}
		}
		if !cursor.Covers(record.Position()) {
			cursor.Set(record.Position())
		}
	}
}

// seriesSet serves data, up to end, to Prometheus's engine.
type seriesSet struct {
	data
	end int64
	at  int
}

func (s *seriesSet) Next() bool                        { s.at++; return s.at <= len(s.data) }
func (s *seriesSet) Err() error                        { return nil }
func (s *seriesSet) Warnings() annotations.Annotations { return nil }
func (s *seriesSet) At() storage.Series {
	result, samples := prometheus.Series{Metric: labels.FromStrings("id", nameOf(s.at-1))}, s.data[s.at-1].Between(series.MinTime, s.end)
	for i, t := range samples.Times {
		result.Floats = append(result.Floats, prometheus.FPoint{T: t, F: samples.Values[i]})
	}
	return prometheus.NewStorageSeries(result)
}

// promQL returns what Prometheus's engine gives for req.
func (d data) promQL(t *testing.T, req stream.Query) (points []point) {
	t.Helper()
	expression, shift := `{id!=""}`, int64(0)
	if req.Agg != "" { // [t, t+step) is (t-1, t+step-1]
		expression, shift = fmt.Sprintf("%s_over_time(%s[%dms])", req.Agg, expression, req.Step), req.Step-1
	}
	queryable := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(bool, *storage.SelectHints, ...*labels.Matcher) storage.SeriesSet {
			return &seriesSet{data: d, end: req.End}
		},
	}}
	engine, ctx := prometheus.NewEngine(prometheus.EngineOpts{MaxSamples: math.MaxInt, Timeout: time.Hour}), context.Background()
	query, err := engine.NewRangeQuery(ctx, queryable, nil, expression,
		time.UnixMilli(req.Start+shift), time.UnixMilli(req.End+shift), time.Duration(req.Step)*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	defer query.Close()
	matrix, err := query.Exec(ctx).Matrix()
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range matrix {
		for _, p := range s.Floats {
			points = append(points, point{s.Metric.Get("id"), p.T - shift, series.Bits(p.F)})
		}
	}
	return points
}

// randomCase favours the edges: samples on the grid, a look-back from it and a
// millisecond off, special values, and ranges across midnight and before 1970.
func randomCase(seed uint64) (data, stream.Query, *rand.Rand) {
	r := rand.New(rand.NewPCG(seed, 0))
	req := stream.Query{
		Step: pick[int64](r, 1, 100, 1000, 15000, 60000, 60001, 299999, 300000, 3600000, 2*chunk.Window), Agg: aggs[seed%uint64(len(aggs))],
		Request: stream.Request{Start: pick[int64](r, 1767225600000, 1767311940000, -7200000) + pick[int64](r, 0, 0, 1, 12345)},
	}
	req.End = req.Start + req.Step*pick[int64](r, 0, 1, 7, 100, 4000) + pick(r, 0, 1, req.Step-1)
	d := make(data, 1+r.IntN(5))
	for i := range d {
		specials := pick(r, 0, 0.02, 0.5)
		t := req.Start - pick[int64](r, 0, 299999, 300000, 300001, 600000, -req.Step)
		for range pick(r, 0, 1, 10, 300, 2000) {
			v := r.NormFloat64() * pick(r, 1, 1e16)
			if r.Float64() < specials {
				v = pick(r, math.NaN(), math.Float64frombits(series.StaleNaN), math.Inf(1), math.Inf(-1),
					0, math.Copysign(0, -1), math.MaxFloat64, math.MaxFloat64/1.5, -math.MaxFloat64)
			}
			d[i].Append(t, v)
			if r.IntN(30) == 0 {
				t += pick(r, 299999, 300000, 300001, 5*req.Step)
			} else {
				t += pick(r, 1, req.Step, max(1, req.Step-1), 1+req.Step/10, 1+req.Step/10)
			}
		}
	}
	return d, req, r
}

func requireSame(t *testing.T, what string, got, want []point) {
	t.Helper()
	if slices.Equal(got, want) {
		return
	}
	i := 0
	for i < min(len(got), len(want)) && got[i] == want[i] {
		i++
	}
	t.Fatalf("%s: %d points, want %d; point %d is %v, want %v", what, len(got), len(want), i, got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
}

func seeds(full uint64) uint64 {
	if long.Short() {
		return full / 10
	}
	return full
}

func TestPointsEqualPromQL(t *testing.T) {
	total := 0
	for seed := range seeds(2100) {
		d, req, r := randomCase(seed)
		want := d.promQL(t, req)
		requireSame(t, fmt.Sprint("seed ", seed), d.points(t, req, pick(r, 1, 2, 7, chunk.MaxSamples)), want)
		total += len(want)
	}
	if total < 50*int(seeds(2100)) {
		t.Errorf("only %d points were compared", total)
	}
}

func TestResumingGivesTheRest(t *testing.T) {
	for seed := range seeds(700) {
		d, req, r := randomCase(seed)
		all := d.points(t, req, chunk.MaxSamples)
		for range 6 {
			i, onGrid := r.IntN(len(d)), req.Start+r.Int64N((req.End-req.Start)/req.Step+1)*req.Step
			req.After = series.Cursor{Key: keyOf(i), Time: pick(r, onGrid, onGrid, onGrid-1, onGrid+1, req.End, math.MinInt64, series.EndOfSeries)}
			want := slices.DeleteFunc(slices.Clone(all), func(p point) bool {
				return p.series < nameOf(i) || p.series == nameOf(i) && p.time <= req.After.Time
			})
			requireSame(t, fmt.Sprint("seed ", seed, " after ", req.After), d.points(t, req, pick(r, 3, chunk.MaxSamples)), want)
		}
	}
}

func TestHugeStepDoesNotOverflow(t *testing.T) {
	d := data{{Times: []int64{series.MinTime, series.MaxTime}, Values: []float64{1, 2}}}
	for agg, want := range map[stream.Agg]float64{"": 1, "sum": 3} {
		req := stream.Query{Step: math.MaxInt64, Agg: agg, Request: stream.Request{Start: series.MinTime, End: series.MaxTime}}
		requireSame(t, string(agg), d.points(t, req, 1), []point{{nameOf(0), series.MinTime, math.Float64bits(want)}})
	}
}

func steady(n int, v float64) (samples chunk.Samples) {
	for i := range n {
		samples.Append(int64(i)*60000, v+float64(i%50)/10)
	}
	return samples
}

func TestAnErrorDropsTheUnfinishedStep(t *testing.T) {
	req := stream.Query{Step: 1e9, Agg: "sum", Request: stream.Request{End: 1e9}}
	raw := data{steady(10, 1)}.scan(req.Request, 2)
	raw.err = io.ErrUnexpectedEOF
	source := resample(t, req, nil, always(raw))
	defer source.Close()
	for range 2 {
		if record, err := source.Next(); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("got %v, %v; want the input's error", record, err)
		}
	}
}

func TestAChangedPieceGetsNoNewChecksum(t *testing.T) {
	req := stream.Query{Step: 60_000, Request: stream.Request{End: 1e6}}
	saved, changed := steady(10, 230), steady(10, 231)
	var encoder chunk.Encoder
	piece := stream.AppendPiece(nil, keyOf(0), saved.Summarize(), encoder.Append(nil, changed))
	source := resample(t, req, nil, always(&records{[]stream.Record{piece}, io.EOF}))
	defer source.Close()
	if _, err := source.Next(); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("got %v, want an error about the checksum", err)
	}
}

func TestLongWorkIsReported(t *testing.T) {
	markers := slices.Repeat(data{{Times: []int64{0}, Values: []float64{math.Float64frombits(series.StaleNaN)}}}, 1000)
	for name, d := range map[string]data{"one long series": {steady(2000, 1)}, "many empty series": markers} {
		req := stream.Query{Step: 1e9, Agg: "max", Request: stream.Request{End: 1e9}}
		raw := d.scan(req.Request, 2)
		left := len(raw.list)
		working := func() error {
			if left-len(raw.list) > 100 {
				t.Errorf("%s: %d pieces were read in silence", name, left-len(raw.list))
			}
			left = len(raw.list)
			return nil
		}
		source := resample(t, req, working, always(raw))
		for _, err := source.Next(); err == nil; _, err = source.Next() {
			_ = working()
		}
		source.Close()
		if _ = working(); left > 0 {
			t.Errorf("%s: %d pieces were not read", name, left)
		}
		requireSame(t, name, d.points(t, req, 2), d.promQL(t, req))
	}
}
