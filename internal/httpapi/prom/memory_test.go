package prom

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/gate"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// stall returns how long the server keeps a request whose client reads nothing.
func (f *fixture) stall(path string) time.Duration {
	f.hold(promtest.Key(1), promtest.Minutes(1, 1))
	f.records = append(f.records, stream.AppendName(nil, promtest.Key(1)))
	server, client := net.Pipe()
	defer client.Close()
	began := time.Now()
	f.mux.ServeHTTP(stalledResponse{httptest.NewRecorder(), server}, httptest.NewRequest(http.MethodGet, path, nil))
	return time.Since(began).Truncate(time.Second)
}

func TestTheTimeoutCoversTheLastWrite(t *testing.T) {
	for _, path := range []string{"/api/v1/query?query=volts&", "/api/v1/series?match[]=volts&", "/api/v1/status/tsdb?"} {
		synctest.Test(t, func(t *testing.T) {
			if took := newIdleFixture(t).stall(path + "timeout=3s"); took != 3*time.Second {
				t.Errorf("%s kept a stalled reader for %v", path, took)
			}
		})
	}
}

func TestAStalledReaderSoonLosesTheMemoryForSmallQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newIdleFixture(t)
		defer f.ledger.Charge(flow.Large, f.ledger.Limit(flow.Large)).Release()
		f.open = func(ctx context.Context, req stream.Query, who query.Client) (backend.Source, error) {
			flow.KeepBuffers(ctx, f.ledger.Charge(flow.Small, who.Overhead)) // as a small query leaves them
			return f.openScripted(ctx, req, who)
		}
		if took := f.stall("/api/v1/series?match[]=volts"); took != gate.SmallReadTime {
			t.Errorf("it kept them for %v", took)
		}
	})
}
