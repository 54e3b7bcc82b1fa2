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
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/gate"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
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

// readForm reads r's parameters, and returns a context that ends at its timeout, where zero means none.
// The context and its cancel are valid also after a failure.
func (s *server) readForm(
	w http.ResponseWriter, r *http.Request, usualTimeout time.Duration,
) (context.Context, context.CancelFunc, *params.Form, error) {
	form, err := params.Read(w, r, s.ledger)
	if err != nil {
		return r.Context(), func() {}, nil, err
	}
	form.Allow("timeout") // Grafana adds a data source's to that of each query, and the first counts
	timeout, err := form.Duration("timeout", usualTimeout)
	if err != nil || timeout == 0 {
		return r.Context(), func() {}, form, err
	}
	ctx, cancel := context.WithTimeoutCause(r.Context(), timeout, errTimeout)
	return ctx, cancel, form, nil
}

// sendRest calls send, which writes the end of an answer whose query has closed. The handler's buffers hold so many bytes meanwhile.
// The timeout in ctx covers that write too.
func sendRest(ctx context.Context, out *respond.Compressor, heldBytes int, send func()) {
	if flow.ShrinkBuffers(ctx, int64(heldBytes)) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, gate.SmallReadTime)
		defer cancel()
	}
	defer out.Interrupt(ctx)()
	send()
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
