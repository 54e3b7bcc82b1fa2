package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// Small times small requests on an otherwise idle cluster, and then the cluster doing nothing.
type Small struct {
	Requests int
	Idle     time.Duration
}

// Run measures once.
func (s Small) Run(ctx context.Context, r *Rig) (Figures, error) {
	var f Figures
	first, err := r.timeQueries(ctx, pace{count: 1})
	if err != nil {
		return nil, err
	}
	f.add("first_query_ms", milliseconds(first[0]))
	cpu := r.cpuSeconds()
	queries, err := r.timeQueries(ctx, pace{count: s.Requests})
	if err != nil {
		return nil, err
	}
	f.addSpread("query", queries)
	f.addQueryCPU(cpu, r.cpuSeconds(), len(queries))

	if _, err := r.awaitIdle(ctx); err != nil {
		return nil, err
	}
	before, began := usage{cpu: r.cpuSeconds()}, time.Now()
	timing.Sleep(ctx, s.Idle)
	after := usage{cpu: r.cpuSeconds()}
	f.add("idle_cores", (after.totalCPU()-before.totalCPU())/time.Since(began).Seconds())
	return f, ctx.Err()
}

// addQueryCPU adds the CPU time of one query, given each role's seconds before and after so many.
func (f *Figures) addQueryCPU(before, after map[topology.Role]float64, queries int) {
	total := 0.0
	for _, role := range roles() {
		each := (after[role] - before[role]) * 1e3 / float64(queries)
		f.add("cpu_"+string(role)+"_ms_per_query", each)
		total += each
	}
	f.add("cpu_ms_per_query", total)
}

// A pace is a number of requests that go one after the other.
type pace struct {
	count int
	pause time.Duration
	// limit, if it is set, is the time after which no more start, so that a struggling cluster still gives figures.
	limit time.Duration
}

// requests yields each request's number when it is due.
func (p pace) requests(ctx context.Context) iter.Seq[int] {
	return func(yield func(int) bool) {
		began := time.Now()
		for i := range p.count {
			if !yield(i) || p.limit > 0 && time.Since(began) > p.limit {
				return
			}
			timing.Sleep(ctx, p.pause)
		}
	}
}

// timeQueries times queries for a day of ten series, picked at random. After a failure, it returns the times up to it.
func (r *Rig) timeQueries(ctx context.Context, p pace) (times []time.Duration, err error) {
	if r.data.size == 0 {
		return nil, errors.New("there are no series to ask for; give --synthetic-series or --stored-series")
	}
	c := r.data.cursor()
	for range p.requests(ctx) {
		match, want := c.tenSeries(r.random.Int64N(r.data.size))
		began := time.Now()
		response, err := r.client.Do(ctx, exportRequest(r.query(match), "native"))
		if err != nil {
			return times, err
		}
		got, err := tallyResponse(response.Body, "native")
		took := time.Since(began)
		response.Body.Close()
		if !errors.Is(err, io.EOF) {
			return times, fmt.Errorf("%s: %w", match, err)
		}
		if err := check(match, got.Totals(), want); err != nil {
			return times, err
		}
		times = append(times, took)
	}
	return times, nil
}

// smallWrites are writes of one sample to each of ten new series.
type smallWrites struct {
	name  string
	keys  []series.Key
	saved chunk.Samples
}

func newSmallWrites() *smallWrites {
	w := &smallWrites{name: "bench_probe_" + rand.Text()}
	for i := range 10 {
		var key series.Key
		for _, field := range []string{"__name__", w.name, "n", strconv.Itoa(i)} {
			key = series.AppendField(key, field)
		}
		w.keys = append(w.keys, key)
	}
	return w
}

// time times writes. After a failure, it returns the times up to it.
func (w *smallWrites) time(ctx context.Context, r *Rig, p pace) (times []time.Duration, err error) {
	for range p.requests(ctx) {
		t, value := r.data.start+int64(w.saved.Len()), float64(w.saved.Len())
		var encoder writeproto.Encoder
		for _, key := range w.keys {
			encoder.Add(key, chunk.Samples{Times: []int64{t}, Values: []float64{value}})
		}
		body, began := encoder.AppendBody(nil), time.Now()
		if err := r.client.Write(ctx, body); err != nil {
			return times, err
		}
		times = append(times, time.Since(began))
		w.saved.Append(t, value)
	}
	return times, nil
}

// readBack checks that every acknowledged write is there.
func (w *smallWrites) readBack(ctx context.Context, r *Rig) error {
	count := int64(w.saved.Len())
	if count == 0 {
		return nil
	}
	var want series.Totals
	for _, key := range w.keys {
		want.Add(key.Hash(), count, w.saved.Summarize().Sum)
	}
	got, err := r.export(ctx, fetch.Query{Match: []string{w.name}, Start: r.data.start, End: r.data.start + count - 1}, nil)
	if err != nil {
		return err
	}
	return check("the export of the small writes", got.Totals, want)
}
