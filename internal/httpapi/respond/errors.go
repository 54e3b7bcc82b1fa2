// Package respond writes HTTP responses: errors, and streams whose readers may stall.
//
// A reader that stops cannot hold a server's memory for ever, since a [Writer] gives each write a deadline. [Error] is
// only for a response that has not begun. One that fails later is aborted, so that it never looks whole.
//
//	if err != nil {
//		respond.Error(w, err)
//		return
//	}
package respond

import (
	"encoding/json"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// statusClientClosed is the status that Prometheus gives a cancelled request.
const statusClientClosed = 499

// Status returns the HTTP status for a failure.
func Status(code fault.Code) int {
	switch code {
	case fault.BadRequest:
		return http.StatusBadRequest
	case fault.Unauthorized:
		return http.StatusUnauthorized
	case fault.MemoryBudget:
		return http.StatusTooManyRequests
	case fault.ShardUnavailable, fault.Unavailable:
		return http.StatusServiceUnavailable
	case fault.Cancelled:
		return statusClientClosed
	default:
		return http.StatusInternalServerError
	}
}

// StatusOf is the Status of a failure's code, unless its reason has another.
func StatusOf(failure *fault.Error) int {
	if failure.Reason == fault.TicketNeeded {
		return http.StatusPreconditionRequired
	}
	return Status(failure.Code)
}

// Error answers with err's status and the body {"error":{...}}.
// Nothing may have been written to w before.
func Error(w http.ResponseWriter, err error) {
	failure := fault.From(err)
	ErrorAs(w, failure, map[string]any{"error": failure})
}

// ErrorAs is Error, with another body of JSON.
func ErrorAs(w http.ResponseWriter, failure *fault.Error, body any) {
	if failure.Code == fault.MemoryBudget && !failure.NeverFits() || failure.Code == fault.Unavailable {
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(StatusOf(failure))
	_ = json.NewEncoder(w).Encode(body) // fails only if the client is gone
}

// OrError answers with the error that handler returns, which it may do only before it has written anything.
func OrError(handler func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := handler(w, r); err != nil {
			Error(w, err)
		}
	}
}
