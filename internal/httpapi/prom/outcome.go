package prom

import (
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
)

// An Enveloped is the handler of a route that answers in Prometheus's JSON envelope.
type Enveloped func(http.ResponseWriter, *http.Request)

func (e Enveloped) ServeHTTP(w http.ResponseWriter, r *http.Request) { e(w, r) }

// Refuse answers a request that is not let through to e.
func (Enveloped) Refuse(w http.ResponseWriter, _ *http.Request, err *fault.Error) {
	respond.ErrorAs(w, err, outcomeOf(err, false))
}

// An outcome is the part of Prometheus's JSON envelope that is not its data.
// It is sent after the data, because only then is it known.
type outcome struct {
	Status    string   `json:"status"`
	Warnings  []string `json:"warnings,omitempty"`
	Infos     []string `json:"infos,omitempty"`
	ErrorType string   `json:"errorType,omitempty"`
	Error     string   `json:"error,omitempty"`
	// SparseSeconds is the interval that a warning of too short a look-back names.
	SparseSeconds float64 `json:"sparse_seconds,omitempty"`
	// Fault is the failure as Sluice's own clients read it.
	Fault *fault.Error `json:"fault,omitempty"`
}

func outcomeOf(err error, truncated bool) outcome {
	switch {
	case err != nil:
		failure := fault.From(err)
		return outcome{Status: "error", ErrorType: errorType(failure), Error: failure.Error(), Fault: failure}
	case truncated:
		return outcome{Status: "success", Warnings: []string{"results truncated due to limit"}}
	default:
		return outcome{Status: "success"}
	}
}

// warn adds a warning, unless that is empty.
func (o outcome) warn(warning string) outcome {
	if warning != "" {
		o.Warnings = append(o.Warnings, warning)
	}
	return o
}

func errorType(failure *fault.Error) string {
	if failure.NeverFits() {
		return "execution"
	}
	switch failure.Code {
	case fault.BadRequest:
		return "bad_data"
	case fault.MemoryBudget, fault.ShardUnavailable, fault.Unavailable:
		return "unavailable"
	case fault.Unauthorized:
		return "unauthorized" // Prometheus has no type for it
	case fault.Cancelled:
		return "canceled"
	default:
		return "internal"
	}
}
