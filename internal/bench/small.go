package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrelgrid.example/sluice/internal/chunk"
	"kestrelgrid.example/sluice/internal/fetch"
	"kestrelgrid.example/sluice/internal/prom/writeproto"
	"kestrelgrid.example/sluice/internal/series"
)

// Small times small requests on an otherwise idle cluster, and then the cluster doing nothing.
type Small struct {
	Requests int
	Idle     time.Duration
}

// Run measures once.
func (s Small) Run(ctx context.Context, r *Rig) (Figures, error) {
	var f Figures
	first, err := r.timeQueries(ctx, 1, 0)
	if err != nil {
		return nil, err
	}
	f.add("first_query_ms", milliseconds(first[0]))
	queries, err := r.timeQueries(ctx, s.Requests, 0)
	if err != nil {
		return nil, err
	}
	f.addSpread("query", queries)

	if _, err := r.awaitIdle(ctx); err != nil {
		return nil, err
	}
	before, began := usage{cpu: r.cpuSeconds()}, time.Now()
	sleep(ctx, s.Idle)
	after := usage{cpu: r.cpuSeconds()}
	f.add("idle_cores", (after.totalCPU()-before.totalCPU())/time.Since(began).Seconds())
	return f, ctx.Err()
}

// timeQueries times queries for a day of ten series, picked at random, one after the other.
func (r *Rig) timeQueries(ctx context.Context, count int, pause time.Duration) ([]time.Duration, error) {
	if r.data.size == 0 {
		return nil, errors.New("there are no series to ask for; give --synthetic-series or --stored-series")
	}
	times, c := make([]time.Duration, count), r.data.cursor()
	for i := range times {
		match, want := c.tenSeries(r.random.Int64N(r.data.size))
		began := time.Now()
		response, err := r.client.Do(ctx, exportRequest(r.query(match), "native"))
		if err != nil {
			return nil, err
		}
		got, err := tallyResponse(response.Body, "native")
		times[i] = time.Since(began)
		response.Body.Close()
		if !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("%s: %w", match, err)
		}
		if err := check(match, got, want); err != nil {
			return nil, err
		}
		sleep(ctx, pause)
	}
	return times, nil
}

// timeWrites times writes of one sample to each of ten series, one after the other, and reads them back.
func (r *Rig) timeWrites(ctx context.Context, count int, pause time.Duration) ([]time.Duration, error) {
	name := fmt.Sprintf("bench_probe_%d", time.Now().UnixNano())
	keys := make([]series.Key, 10)
	for i := range keys {
		var err error
		if keys[i], err = series.KeyFromMap(map[string]string{"__name__": name, "n": fmt.Sprint(i)}); err != nil {
			return nil, err
		}
	}
	var all chunk.Samples
	times := make([]time.Duration, count)
	for i := range times {
		all.Append(r.data.start+int64(i), float64(i))
		var encoder writeproto.Encoder
		for _, key := range keys {
			encoder.Add(key, all.Slice(i, i+1))
		}
		body, began := encoder.AppendBody(nil), time.Now()
		if err := post(ctx, r.client, body); err != nil {
			return nil, err
		}
		times[i] = time.Since(began)
		sleep(ctx, pause)
	}

	var want series.Totals
	for _, key := range keys {
		want.Add(key.Hash(), int64(count), all.Summarize().Sum)
	}
	got, err := r.export(ctx, fetch.Query{Match: []string{name}, Start: r.data.start, End: r.data.end}, nil)
	if err != nil {
		return nil, err
	}
	return times, check("the export of the small writes", got.Totals, want)
}
