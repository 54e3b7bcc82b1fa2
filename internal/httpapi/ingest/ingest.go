package ingest

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/body"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/httpapi/ticket"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/write"
)

// Config is what the endpoints need.
type Config struct {
	Coordinator *write.Coordinator
	Ledger      *flow.Ledger
	Log         *slog.Logger
	Metrics     prometheus.Registerer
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
	metrics    *metrics
}

func newServer(cfg Config, save coordinatorFunc, withTicket ticket.Runner) *server {
	return &server{
		save: save, withTicket: withTicket, ledger: cfg.Ledger, limits: limitsFor(cfg.Ledger), log: cfg.Log, outcomes: cfg.Outcomes,
		metrics: newMetrics(cfg.Metrics, cfg.Log),
	}
}

func (s *server) register(mux *route.Mux) {
	mux.HandleFunc("POST "+writeproto.Path, route.Write, s.serveWrite)
	mux.HandleFunc("POST "+writeproto.ReplacePath, route.Correct, s.serveReplace)
	s.registerInflux(mux)
	mux.Handle("POST "+otlpPath, route.Write, otlpHandler{s})
}

// accept reads a request's message, whose outcome goes to tally. The caller releases the message, also after an error.
func (s *server) accept(r *http.Request, reader *body.Reader, format format, tally *receipt) (m *message, err error) {
	m = &message{ledger: s.ledger, tally: tally, quota: token.SenderOf(r.Context()).Series(), format: format}
	if m.allowed, err = scopeOf(r); err != nil {
		return m, err
	}
	tally.horizon = time.Now().Add(futureMargin).UnixMilli()
	return m, s.readMessage(reader, m)
}

// write saves the samples of a request. If it succeeds, each of them is saved, or is counted in tally as refused for good.
func (s *server) write(r *http.Request, reader *body.Reader, format format, tally *receipt) error {
	m, err := s.accept(r, reader, format, tally)
	defer m.release()
	if err != nil {
		return err
	}
	return m.saveAll(r.Context(), func(ctx context.Context, source write.Source, prepaid int64) (write.Result, error) {
		return s.save(ctx, wire.Samples, source, prepaid)
	})
}

// conclude counts a request that is about to be answered, and reads what is left of its body.
func (s *server) conclude(w http.ResponseWriter, r *http.Request, reader *body.Reader, endpoint string, tally *receipt, status int, err error) {
	s.outcomes.Record(w, r, endpoint, status, err)
	if status != http.StatusServiceUnavailable { // or the sender's next attempt would count again
		s.metrics.add(r, endpoint, tally)
	}
	if err != nil {
		reader.Discard()
	}
}

// statusOf returns the status of a write that has ended with err. It gives 503 to all that may
// work the next time, since Prometheus and Telegraf drop their samples on 429, and OTLP's senders on 500.
func statusOf(err error) int {
	status := respond.PrometheusStatus(err)
	if errors.Is(err, write.ErrWithdrawn) {
		return status
	}
	switch status {
	case http.StatusOK:
		return http.StatusNoContent
	case http.StatusBadRequest, http.StatusForbidden, http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType, http.StatusPreconditionRequired:
		return status
	default:
		return http.StatusServiceUnavailable
	}
}
