package ingest

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/write"
)

// A fixture is the endpoints on the smallest budget, before a scripted coordinator.
type fixture struct {
	*server
	t   testing.TB
	url string
	mux *route.Mux
}

// newFixture checks at the test's end that no memory is reserved any more.
func newFixture(t testing.TB) *fixture {
	f := newIdleFixture(t)
	listener := httptest.NewServer(f.mux)
	f.url = listener.URL
	t.Cleanup(listener.Close)
	return f
}

// newIdleFixture is newFixture without a socket.
func newIdleFixture(t testing.TB) *fixture {
	cfg := Config{Ledger: flow.NewLedger(flow.Capacity(64 << 20)), Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}
	cfg.Outcomes = respond.NewOutcomes(cfg.Log, prometheus.NewRegistry())
	runEdit := func(ctx context.Context, _ string, edit write.Edit) error { return edit.Run(ctx) }
	f := &fixture{server: newServer(cfg, inBatches(saveNothing), runEdit), t: t, mux: route.NewMux()}
	f.register(f.mux)
	t.Cleanup(func() {
		if reserved := f.ledger.Reserved(); reserved != 0 {
			t.Errorf("%d bytes are still reserved", reserved)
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

func (f *fixture) postTo(path string, content io.Reader, header ...string) promtest.Reply {
	f.t.Helper()
	return promtest.Do(f.t, http.MethodPost, f.url+path, content, header...)
}
