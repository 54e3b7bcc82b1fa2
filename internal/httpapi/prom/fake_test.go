package prom

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/link/wire"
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
	mux *http.ServeMux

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
	f := &fixture{t: t, mux: http.NewServeMux(), ending: io.EOF, queries: context.Background()}
	cfg := Config{Topology: topology.Hold(new(topology.Topology)), Ledger: flow.NewLedger(flow.Capacity(64 << 20)), Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}
	f.server = newServer(cfg, f.openScripted, inBatches(saveNothing))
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

// inBatches stands in for a coordinator that keeps its series, up to half of what is prepaid for them.
func inBatches(save func(context.Context, []write.Series, int64) (write.Result, error)) coordinatorFunc {
	return func(ctx context.Context, _ wire.Kind, source write.Source, prepaid int64) (write.Result, error) {
		var batch []write.Series
		var held int64
		source.Read(func(key series.Key, samples *chunk.Samples) bool {
			kept := chunk.Samples{Times: slices.Clone(samples.Times), Values: slices.Clone(samples.Values)}
			batch = append(batch, write.Series{Key: slices.Clone(key), Samples: kept})
			held += int64(len(key) + 16*samples.Len())
			return held < prepaid/2
		})
		source.Shrink(held, false)
		if len(batch) == 0 {
			return write.Result{}, nil
		}
		return save(ctx, batch, min(held, prepaid))
	}
}

func saveNothing(_ context.Context, batch []write.Series, _ int64) (result write.Result, _ error) {
	for _, s := range batch {
		result.Saved += s.Len()
	}
	return result, nil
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

type reply struct {
	status int
	header http.Header
	body   []byte
	cut    error // why the body did not end properly
}

func (f *fixture) do(method, path string, body io.Reader, header ...string) reply {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.url+path, body)
	if err != nil {
		f.t.Fatal(err)
	}
	for pair := range slices.Chunk(header, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		f.t.Fatal(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return reply{response.StatusCode, response.Header, content, err}
}

func (r reply) expect(t testing.TB, status int, phrase string) {
	t.Helper()
	if r.status != status || !bytes.Contains(r.body, []byte(phrase)) {
		t.Errorf("got %d %.300q, want %d with %q", r.status, r.body, status, phrase)
	}
}

func pack(t testing.TB, m interface{ Marshal() ([]byte, error) }) []byte {
	message, err := m.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return snappy.Encode(nil, message)
}

func keyOf(i int) series.Key {
	key, _ := series.NewKey(series.Label{Name: "__name__", Value: "volts"}, series.Label{Name: "id", Value: fmt.Sprintf("%07d", i)})
	return key
}

// minutes returns n samples of a noisy gauge.
func minutes(n, seed int) (s chunk.Samples) {
	for i := range n {
		s.Append(1767225600000+int64(i)*time.Minute.Milliseconds(), float64(23000+series.Mix(uint64(seed<<32+i))%200)/100)
	}
	return s
}

func (*scriptedResult) ID() string { return "scripted" }
