package prom

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/token"
)

const (
	// defaultTimeout is Prometheus's.
	defaultTimeout = 2 * time.Minute
	// slowTime is the time from which a query is logged.
	slowTime = 5 * time.Second
)

var errTimeout = fault.New(fault.Unavailable,
	"the query timed out; ask for less, give a longer timeout, or use /api/v1/export, which has none")

// withTimeout returns a context that ends at the request's timeout. Zero means none.
func withTimeout(
	ctx context.Context, form *params.Form, otherwise time.Duration,
) (context.Context, context.CancelFunc, error) {
	form.Allow("timeout") // Grafana adds a data source's to that of each query, and the first counts
	timeout, err := form.Duration("timeout", otherwise)
	if err != nil || timeout == 0 {
		return ctx, func() {}, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errTimeout)
	return ctx, cancel, nil
}

// A queryLog shows operators how long PromQL queries take, and which are slow.
type queryLog struct {
	log            *slog.Logger
	seconds        *prometheus.HistogramVec
	slow, timeouts prometheus.Counter
}

func newQueryLog(log *slog.Logger, registerer prometheus.Registerer) queryLog {
	factory := promauto.With(registerer)
	return queryLog{
		log: log,
		seconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "sluice_query_duration_seconds", Help: "How long PromQL queries took, whatever their outcome.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 10),
		}, []string{"endpoint"}),
		slow: factory.NewCounter(prometheus.CounterOpts{
			Name: "sluice_slow_queries_total", Help: "PromQL queries that were logged as slow, or as timed out.",
		}),
		timeouts: factory.NewCounter(prometheus.CounterOpts{
			Name: "sluice_query_timeouts_total", Help: "PromQL queries that were ended by their timeout.",
		}),
	}
}

// note takes a query that has ended.
func (l queryLog) note(endpoint string, r *http.Request, a *answer, took time.Duration, err error) {
	l.seconds.WithLabelValues(endpoint).Observe(took.Seconds())
	if errors.Is(err, errTimeout) {
		l.timeouts.Inc()
	} else if took < slowTime {
		return
	}
	l.slow.Inc()
	l.log.Warn("slow query", "endpoint", endpoint, "client", r.RemoteAddr, "token", token.NameOf(r.Context()), "query", fmt.Sprintf("%.1000s", a.req.PromQL),
		"start", time.UnixMilli(a.req.Start).UTC(), "end", time.UnixMilli(a.req.End).UTC(), "step_ms", a.req.Step,
		"series", a.count, "seconds", took.Seconds(), "error", err)
}
