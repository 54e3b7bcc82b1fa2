package ingest

import (
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"kestrelgrid.example/sluice/internal/format/gateway"
	"kestrelgrid.example/sluice/internal/model/token"
)

// futureMargin is how far a sample may lie ahead of the server's clock before it is counted. Prometheus has the same.
const futureMargin = 10 * time.Minute

// The reasons for which samples are not saved, beside those of the decoders.
const (
	reasonIgnoredText gateway.Reason = "ignored_text"
	reasonOutOfScope  gateway.Reason = "out_of_scope"
	reasonConflict    gateway.Reason = "conflict"
	reasonExpired     gateway.Reason = "expired"
	reasonOther       gateway.Reason = "other"
)

// The endpoints, as metrics name them.
const (
	influxEndpoint = "influx"
	otlpEndpoint   = "otlp"
)

// metrics count the samples that an operator should hear of, since their senders may tell nobody.
type metrics struct {
	unsaved *prometheus.CounterVec
	future  prometheus.Counter
	log     *slog.Logger

	logFuture, logPartial rate.Sometimes
}

func newMetrics(registerer prometheus.Registerer, log *slog.Logger) *metrics {
	const logPeriod = 10 * time.Second
	factory := promauto.With(registerer)
	m := &metrics{
		log: log, logFuture: rate.Sometimes{Interval: logPeriod}, logPartial: rate.Sometimes{Interval: logPeriod},
		unsaved: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sluice_unsaved_samples_total",
			Help: "Samples that were refused for good, or ignored at their sender's wish. A line, point or series that cannot be read counts as one.",
		}, []string{"endpoint", "reason"}),
		future: factory.NewCounter(prometheus.CounterOpts{
			Name: "sluice_future_samples_total",
			Help: "Samples that were sent with a time more than ten minutes ahead of this server's clock.",
		}),
	}
	// An alert on a counter's increase misses its first event unless it starts at 0.
	for _, reason := range []gateway.Reason{gateway.BadLabels, gateway.Inexact, gateway.Unsupported, reasonOutOfScope, reasonConflict, reasonExpired, reasonOther} {
		m.unsaved.WithLabelValues(otlpEndpoint, string(reason))
	}
	return m
}

// add counts a request that its sender will not repeat.
func (m *metrics) add(r *http.Request, endpoint string, tally *receipt) {
	count := func(reason gateway.Reason, samples int) {
		if samples > 0 {
			m.unsaved.WithLabelValues(endpoint, string(reason)).Add(float64(samples))
		}
	}
	others := tally.refusals + tally.leftOut[reasonIgnoredText] - tally.conflicts - tally.expired
	for reason, samples := range tally.leftOut {
		count(reason, samples)
		others -= samples
	}
	count(reasonConflict, tally.conflicts)
	count(reasonExpired, tally.expired)
	count(reasonOther, others)
	if tally.future > 0 && tally.saved > 0 {
		m.future.Add(float64(tally.future))
		m.logFuture.Do(func() {
			m.log.Warn("samples lie in the future", "client", r.RemoteAddr, "token", token.NameOf(r.Context()), "samples", tally.future, "first", tally.firstFuture)
		})
	}
}

// notePartial logs a partial success. The node logs only refusals that have a status of their own.
func (m *metrics) notePartial(r *http.Request, reason string) {
	m.logPartial.Do(func() {
		m.log.Warn("write refused in part", "client", r.RemoteAddr, "token", token.NameOf(r.Context()), "reason", reason)
	})
}
