package prom

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/results"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

func TestARunawayQueryIsEndedLoggedAndCounted(t *testing.T) {
	for _, c := range []struct {
		timeout        string
		needs, takes   time.Duration
		status         int
		slow, timeouts float64
	}{
		{"", time.Second, time.Second, 200, 0, 0},
		{"", time.Minute, time.Minute, 200, 1, 0},
		{"", time.Hour, 2 * time.Minute, 503, 1, 1},
		{"1s", time.Hour, time.Second, 503, 1, 1},
		{"2h", time.Hour, time.Hour, 200, 1, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, log := newIdleFixture(t), new(strings.Builder)
			f.queryLog = newQueryLog(slog.New(slog.NewTextHandler(log, nil)), prometheus.NewRegistry())
			f.open = func(ctx context.Context, req stream.Query, who query.Client) (backend.Source, error) {
				select {
				case <-time.After(c.needs):
					return f.openScripted(ctx, req, who)
				case <-ctx.Done():
					return nil, context.Cause(ctx)
				}
			}
			f.results = results.NewBatcher(results.New(f.open, f.topology, f.ledger, nil), nil)
			began, response := time.Now(), httptest.NewRecorder()
			f.mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/api/v1/query?query=sum(kw)&timeout="+c.timeout, nil))
			if took := time.Since(began); took != c.takes || response.Code != c.status {
				t.Errorf("%+v: got %d after %v", c, response.Code, took)
			}
			slow, timeouts := testutil.ToFloat64(f.queryLog.slow), testutil.ToFloat64(f.queryLog.timeouts)
			if slow != c.slow || timeouts != c.timeouts || strings.Count(log.String(), "query=sum(kw)") != int(c.slow) {
				t.Errorf("%+v: %v are slow and %v timed out, with the log %q", c, slow, timeouts, log)
			}
		})
	}
}
