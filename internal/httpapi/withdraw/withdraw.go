// Package withdraw lets a client take back a request that changes data, and that got no answer.
// The shards decide whether such a request still counts: see package withdrawal.
//
// For example, a client sends a deletion with X-Sluice-Attempt: epoch:1:k3, and hears nothing. It posts that name here.
// Once it has the 204, the deletion can change nothing more, wherever it is held up.
package withdraw

import (
	"encoding/json"
	"io"
	"net/http"
	"strconv"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/write"
)

const maxBodyBytes = 1 << 10

// Register adds the endpoint to mux.
func Register(mux *route.Mux, coordinator *write.Coordinator) {
	mux.Handle("POST "+writeproto.WithdrawPath, route.Withdraw, respond.OrError(func(w http.ResponseWriter, r *http.Request) error {
		if err := params.OfURL(r).AllowScope().RefuseUnread(); err != nil {
			return err
		}
		var body writeproto.Withdrawal
		if err := json.NewDecoder(io.LimitReader(r.Body, maxBodyBytes)).Decode(&body); err != nil {
			return fault.New(fault.BadRequest, "a withdrawal: %v", err)
		}
		attempt, err := withdrawal.Parse(body.Attempt)
		if err != nil {
			return err
		}
		switch err := coordinator.Withdraw(r.Context(), attempt); {
		case fault.Is(err, fault.ShardUnavailable): // clients wait only for what is merely unavailable
			return fault.New(fault.Unavailable, "%v", err)
		case err != nil:
			return err
		}
		w.WriteHeader(http.StatusNoContent)
		return nil
	}))
}

// NameAttempts returns next, with requests that can be withdrawn if they name an attempt.
func NameAttempts(next http.Handler, coordinator *write.Coordinator) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := r.Header.Get(writeproto.AttemptHeader)
		if name == "" {
			next.ServeHTTP(w, r)
			return
		}
		attempt, err := withdrawal.Parse(name)
		if err == nil {
			w, err = epochWriter{w, attempt, coordinator}, coordinator.CheckEpoch(attempt)
		}
		if err != nil {
			respond.Error(w, err)
			return
		}
		next.ServeHTTP(w, r.WithContext(write.WithAttempt(r.Context(), attempt)))
	})
}

// An epochWriter adds the present epoch to a 503, if that of the attempt has ended.
type epochWriter struct {
	http.ResponseWriter
	attempt     withdrawal.Attempt
	coordinator *write.Coordinator
}

func (w epochWriter) WriteHeader(status int) {
	if epoch := w.coordinator.Epoch(); status == http.StatusServiceUnavailable && w.attempt.IsBefore(epoch) {
		w.Header().Set(writeproto.EpochHeader, strconv.FormatUint(epoch, 10))
	}
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap serves http.ResponseController.
func (w epochWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
