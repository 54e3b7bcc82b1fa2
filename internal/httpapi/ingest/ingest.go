// Package ingest serves the endpoints through which samples come in.
//
// Every way in shares one path, so that all have the same limits, memory budget, quotas and
// meaning of success. A protocol supplies only a [format], which turns a message into series,
// and the wording of its answer. Prometheus's remote write is the one protocol today, and
// Sluice's replacements use its messages too.
//
// A request goes through these steps:
//
//  1. readMessage reads the first bytes of the body, and queues once for all the memory that the
//     request will need. Then it decompresses the body, and has the format check it.
//  2. The message feeds its series to the write coordinator, in one write or, if it is large, in several.
//  3. A receipt adds up what was saved and what was refused, and becomes the answer.
//
// The invariants are:
//
//   - Success means that every sample is on the disks of two replicas.
//   - A 4xx status is given only for what can never be saved, since senders drop those samples.
//     Whatever may work the next time gets 503.
//   - All that a request holds is reserved in the ledger. An ordinary request uses only memory
//     that queries cannot take, so it never waits for them.
package ingest

import (
	"context"
	"errors"
	"log/slog"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/httpapi/ticket"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/write"
)

// Config is what the endpoints need.
type Config struct {
	Coordinator *write.Coordinator
	Ledger      *flow.Ledger
	Log         *slog.Logger
	Outcomes    *respond.Outcomes
}

// Register adds the endpoints to mux.
func Register(mux *route.Mux, cfg Config) {
	newServer(cfg, cfg.Coordinator.Save, cfg.Coordinator.WithTicket).register(mux)
}

// A coordinatorFunc is Coordinator.Save, except in tests.
type coordinatorFunc func(ctx context.Context, kind wire.Kind, source write.Source, prepaid int64) (write.Result, error)

// A saveFunc is Coordinator.Save for one kind.
type saveFunc func(ctx context.Context, source write.Source, prepaid int64) (write.Result, error)

type server struct {
	save       coordinatorFunc
	withTicket ticket.Runner
	ledger     *flow.Ledger
	limits     limits
	log        *slog.Logger
	outcomes   *respond.Outcomes
}

func newServer(cfg Config, save coordinatorFunc, withTicket ticket.Runner) *server {
	return &server{
		save: save, withTicket: withTicket, ledger: cfg.Ledger, limits: limitsFor(cfg.Ledger), log: cfg.Log, outcomes: cfg.Outcomes,
	}
}

func (s *server) register(mux *route.Mux) {
	mux.HandleFunc("POST "+writeproto.Path, route.Write, s.serveWrite)
	mux.HandleFunc("POST "+writeproto.ReplacePath, route.Correct, s.serveReplace)
}

// statusOf returns the status of a write that has ended with err. It gives 503 to all that may
// work the next time, since Prometheus drops its samples on any 4xx, and by default even on 429.
func statusOf(err error) int {
	status := respond.PrometheusStatus(err)
	if errors.Is(err, write.ErrWithdrawn) {
		return status
	}
	switch status {
	case http.StatusOK:
		return http.StatusNoContent
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType, http.StatusPreconditionRequired:
		return status
	default:
		return http.StatusServiceUnavailable
	}
}
