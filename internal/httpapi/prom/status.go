package prom

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
)

// A rejection is a failure that has an HTTP status but no fault.Code.
type rejection struct {
	status int
	reason string
}

func (r *rejection) Error() string { return r.reason }

func reject(status int, format string, args ...any) error {
	return &rejection{status, fmt.Sprintf(format, args...)}
}

func statusOf(err error) int {
	if err == nil {
		return http.StatusOK
	}
	if r, ok := errors.AsType[*rejection](err); ok {
		return r.status
	}
	if fault.From(err).NeverFits() {
		return http.StatusUnprocessableEntity
	}
	return respond.StatusOf(fault.From(err))
}

// conclude records how a request ended, and tells an overloaded server's clients when to return.
func (s *server) conclude(w http.ResponseWriter, r *http.Request, endpoint string, status int, err error) {
	s.requests.WithLabelValues(endpoint, strconv.Itoa(status)).Inc()
	if fault.Is(err, fault.MemoryBudget) && status != http.StatusUnprocessableEntity {
		w.Header().Set("Retry-After", "1")
	}
	if status == http.StatusInternalServerError {
		s.log.Warn("request failed", "endpoint", endpoint, "client", r.RemoteAddr, "error", err)
	}
}
