package respond

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// A rejection is a failure that has an HTTP status but no fault.Code.
type rejection struct {
	status int
	reason string
}

func (r *rejection) Error() string { return r.reason }

// Reject returns an error for which PrometheusStatus gives status.
func Reject(status int, format string, args ...any) error {
	return &rejection{status, fmt.Sprintf(format, args...)}
}

// PrometheusStatus returns the status with which Prometheus would answer after err, which may be nil.
func PrometheusStatus(err error) int {
	if err == nil {
		return http.StatusOK
	}
	if r, ok := errors.AsType[*rejection](err); ok {
		return r.status
	}
	if fault.From(err).NeverFits() {
		return http.StatusUnprocessableEntity
	}
	return StatusOf(fault.From(err))
}

// Outcomes counts how the requests to Prometheus's endpoints end, and logs the server's own failures.
type Outcomes struct {
	requests *prometheus.CounterVec
	log      *slog.Logger
}

// NewOutcomes registers the counter, so it is called once for each server.
func NewOutcomes(log *slog.Logger, metrics prometheus.Registerer) *Outcomes {
	return &Outcomes{log: log, requests: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "sluice_prometheus_requests_total",
		Help: "Requests to the Prometheus endpoints, by the status that they earned. " +
			"A response that was cut counts with its failure's status.",
	}, []string{"endpoint", "code"})}
}

// Record notes how a request ended, and tells an overloaded server's clients when to return.
func (o *Outcomes) Record(w http.ResponseWriter, r *http.Request, endpoint string, status int, err error) {
	o.requests.WithLabelValues(endpoint, strconv.Itoa(status)).Inc()
	if fault.Is(err, fault.MemoryBudget) && status != http.StatusUnprocessableEntity {
		w.Header().Set("Retry-After", "1")
	}
	if status == http.StatusInternalServerError {
		o.log.Warn("request failed", "endpoint", endpoint, "client", r.RemoteAddr, "error", err)
	}
}
