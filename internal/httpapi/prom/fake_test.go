package prom

import (
	"context"
	"io"
	"log/slog"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
	"kestrelgrid.example/sluice/internal/write"
)

// A fixture is the endpoints on the smallest budget, before a scripted cluster.
type fixture struct {
	*server
	t   testing.TB
	url string
	mux *route.Mux

	// Every query gets these records, and then ending.
	records []stream.Record
	ending  error
	// cutoff, if not 0, fails the queries that start before it.
	cutoff int64
	// queries ends when an operator cancels them.
	queries context.Context

	mu       sync.Mutex
	requests []stream.Query
	held     atomic.Int64 // open results, and frames that were not given back
}

// newFixture checks at the test's end that nothing is held any more.
func newFixture(t testing.TB) *fixture {
	f := newIdleFixture(t)
	listener := httptest.NewServer(f.mux)
	f.url = listener.URL
	t.Cleanup(listener.Close)
	return f
}

// newIdleFixture is newFixture without a socket.
func newIdleFixture(t testing.TB) *fixture {
	f := &fixture{t: t, mux: route.NewMux(), ending: io.EOF, queries: context.Background()}
	cfg := Config{Topology: topology.Hold(new(topology.Topology)), Ledger: flow.NewLedger(flow.Capacity(64 << 20)), Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}
	cfg.Outcomes = respond.NewOutcomes(cfg.Log, cfg.Metrics)
	f.server = newServer(cfg, f.openScripted)
	f.withTicket = func(ctx context.Context, _ string, edit write.Edit) error {
		return edit.Run(ctx)
	}
	f.register(f.mux)
	t.Cleanup(func() {
		if reserved, held := f.ledger.Reserved(), f.held.Load(); reserved != 0 || held != 0 {
			t.Errorf("%d bytes are still reserved, and %d results or frames held", reserved, held)
		}
	})
	return f
}

func (f *fixture) openScripted(_ context.Context, req stream.Query, _ query.Client) (backend.Source, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.requests = append(f.requests, req)
	if f.cutoff != 0 && req.Start < f.cutoff {
		return nil, fault.Expired(f.cutoff)
	}
	f.held.Add(1)
	return &scriptedResult{f, f.records, make(chan struct{}, 2)}, nil
}

func (f *fixture) lastRequest() stream.Query {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.requests[len(f.requests)-1]
}

// A scriptedResult has a window of two frames, and poisons each that comes back.
type scriptedResult struct {
	fixture *fixture
	records []stream.Record
	window  chan struct{}
}

func (r *scriptedResult) Next(ctx context.Context) (*flow.Buffer, error) {
	if len(r.records) == 0 {
		return nil, r.fixture.ending
	}
	select {
	case r.window <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	frame := flow.NewBuffer(256 << 10)
	for len(r.records) > 0 && len(frame.Bytes)+len(r.records[0]) <= cap(frame.Bytes) {
		frame.Bytes, r.records = append(frame.Bytes, r.records[0]...), r.records[1:]
	}
	r.fixture.held.Add(1)
	return frame, nil
}

func (r *scriptedResult) Done(frame *flow.Buffer) {
	clear(frame.Bytes)
	frame.Release()
	r.fixture.held.Add(-1)
	<-r.window
}

func (r *scriptedResult) Context() context.Context { return r.fixture.queries }
func (r *scriptedResult) Close()                   { r.fixture.held.Add(-1) }

// hold adds a series to what queries get.
func (f *fixture) hold(key series.Key, samples chunk.Samples) {
	var encoder chunk.Encoder
	for rest := samples; rest.Len() > 0; {
		var piece chunk.Samples
		piece, rest = rest.Cut()
		f.records = append(f.records, stream.AppendPiece(nil, key, piece.Summarize(), encoder.Append(nil, piece)))
	}
	f.records = append(f.records, stream.AppendProgress(nil, key))
}

func (*scriptedResult) ID() string { return "scripted" }

func (f *fixture) do(method, path string, content io.Reader, header ...string) promtest.Reply {
	f.t.Helper()
	return promtest.Do(f.t, method, f.url+path, content, header...)
}
