package storage

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store"
)

func TestATallyIsThatOfTheSamples(t *testing.T) {
	s := filledStore(t)
	defer s.Close()
	server := &Server{cfg: Config{
		Ledger: flow.NewStorageLedger(16 << 20), ScanBytes: store.ScanBytes, // fewer scans than cores
		Scan: func(_ context.Context, req stream.Scan, filter selector.Filter) (stream.Source, error) {
			return s.Scan(req, filter)
		},
		Watch: func(int64, int64) func() bool { return func() bool { return true } },
	}}
	server.tallies.cores = semaphore.NewWeighted(8)
	answer := func(req stream.Request) []byte {
		r := &recorder{reader: reader{t: t, credit: flow.NewCredit(flow.Grant{Bytes: frameBytes, Frame: frameBytes})}}
		if err := server.serve(t.Context(), feed.OpenRequest{Request: req}, r); err != nil {
			t.Fatal(err)
		}
		return r.records
	}
	key := func(n int) series.Key {
		return must(series.KeyFromMap(map[string]string{"__name__": "m", "id": fmt.Sprintf("%05d", n), fmt.Sprint("l", n%100): "x"}))
	}
	inside := stream.Bounds{After: series.Cursor{Key: key(50), Time: 400_000}, Through: key(20_000)}
	for _, match := range []string{"m", `{id=~".*7"}`, "none"} {
		for _, end := range []int64{chunk.Window + 1, 9 * chunk.Window, series.MaxTime} {
			for _, bounds := range []stream.Bounds{{}, inside, {}} {
				req := stream.Request{Selectors: must(selector.Unlimited().Parse(match)), Start: 1, End: end, After: bounds.After, Through: bounds.Through}
				var want stream.Tally
				for piece, err := range stream.All(answer(req)) {
					want.Add(must(piece, err).Key(), must(piece.Samples(new(chunk.Decoder))).Summarize())
				}
				req.After, req.Through, req.Tally = series.Cursor{}, nil, &bounds
				if got := stream.Record(answer(req)).Tallied().Tally; got != want || (want.Samples == 0) != (match == "none") {
					t.Errorf("%s until %d, within %+v: got %+v, want %+v", match, end, bounds, got, want)
				}
			}
		}
	}
}

func TestALateSampleCostsATallyOnlyItsPeriod(t *testing.T) {
	var daysRead atomic.Int64
	var late []int64 // the times of the samples so far
	server := &Server{cfg: Config{
		Ledger: flow.NewStorageLedger(16 << 20),
		Scan: func(_ context.Context, req stream.Scan, _ selector.Filter) (stream.Source, error) {
			if req.Content == stream.Digests && req.Through == nil {
				daysRead.Add((req.End + 1 - req.Start) / chunk.Window)
			}
			return merge.New(), nil
		},
		Watch: func(start, end int64) func() bool {
			known := len(late)
			return func() bool {
				return !slices.ContainsFunc(late[known:], func(t int64) bool { return start <= t && t <= end })
			}
		},
	}}
	server.tallies.cores = semaphore.NewWeighted(8)
	for _, want := range []int64{365, 32, 32} {
		r := &recorder{reader: reader{t: t, credit: flow.NewCredit(flow.Grant{Bytes: frameBytes, Frame: frameBytes})}}
		req := stream.Request{Selectors: must(selector.Unlimited().Parse("m")), End: 365*chunk.Window - 1, Tally: new(stream.Bounds)}
		err := server.serve(t.Context(), feed.OpenRequest{Request: req}, r)
		if got := daysRead.Swap(0); err != nil || got != want {
			t.Errorf("after %d late samples it read %d days, and not %d: %v", len(late), got, want, err)
		}
		late = append(late, int64(100+100*len(late))*chunk.Window)
	}
}
