// Package prom serves Prometheus's protocols for stored series: PromQL queries, remote read,
// deletions, and the lists of series, label names and label values. Package ingest has remote write.
//
// Answers are streamed, and these formats have no trailer. So a handler holds back the start of its answer, to give
// most failures a proper status. After a later failure it says so in the body and cuts the connection, so that no
// client can take the answer for whole.
//
// For example, a list of label values whose shard fails midway ends like this, without HTTP's final chunk:
//
//	{"data":["f1","f2"],"status":"error",...}
package prom

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/base/cache"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/export"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/results"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/httpapi/ticket"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
	"kestrelgrid.example/sluice/internal/write"
)

// Config is what the endpoints need.
type Config struct {
	Engine      *query.Engine
	Coordinator *write.Coordinator
	Topology    *topology.Holder
	Ledger      *flow.Ledger
	Log         *slog.Logger
	Metrics     prometheus.Registerer
	Outcomes    *respond.Outcomes
	// Cancelled may be nil.
	Cancelled *export.Cancellations
}

// Register adds the endpoints to mux.
func Register(mux *route.Mux, cfg Config) {
	s := newServer(cfg, backend.EngineOpener(cfg.Engine))
	s.delete, s.withTicket = cfg.Coordinator.Delete, cfg.Coordinator.WithTicket
	s.register(mux)
}

type server struct {
	open       backend.Opener
	results    *results.Batcher
	answers    *keptAnswers
	delete     func(context.Context, wire.Deletion) error
	withTicket ticket.Runner
	topology   *topology.Holder
	ledger     *flow.Ledger
	log        *slog.Logger
	outcomes   *respond.Outcomes
	queryLog   queryLog
	cancelled  *export.Cancellations
}

func newServer(cfg Config, open backend.Opener) *server {
	return &server{
		open: open, topology: cfg.Topology, ledger: cfg.Ledger, outcomes: cfg.Outcomes, log: cfg.Log,
		queryLog: newQueryLog(cfg.Log, cfg.Metrics),
		results:  results.NewBatcher(results.New(open, cfg.Topology, cfg.Ledger, cfg.Metrics), cfg.Metrics),
		answers:  cache.New[answerID, respond.Body](cfg.Ledger, keptAnswersShare), cancelled: cfg.Cancelled,
	}
}

func (s *server) register(mux *route.Mux) {
	mux.Handle("POST "+DeletePath, route.Administer, Enveloped(s.serveDelete))
	mux.Handle("PUT "+DeletePath, route.Administer, Enveloped(s.serveDelete))
	mux.HandleFunc("POST /api/v1/read", route.Read, s.serveRead)
	registerConstants(mux, s.topology.Snapshot().Lookback)
	for _, method := range []string{"GET ", "POST "} {
		mux.Handle(method+"/api/v1/query", route.Read, Enveloped(s.query("query", false)))
		mux.Handle(method+"/api/v1/query_range", route.Read, Enveloped(s.query("query_range", true)))
		mux.Handle(method+"/api/v1/status/tsdb", route.Read, Enveloped(s.serveTSDBStatus))
		mux.Handle(method+"/api/v1/series", route.Read, Enveloped(s.listing("series", stream.Keys)))
		mux.Handle(method+"/api/v1/labels", route.Read, Enveloped(s.listing("labels", stream.LabelNames)))
		mux.Handle(method+"/api/v1/label/{name}/values", route.Read, Enveloped(s.listing("label_values", stream.LabelValues)))
	}
}

// request returns the query for the part of a range in which samples can lie. If
// there is none, Start lies after End.
func (s *server) request(selectors []selector.Selector, start, end int64) stream.Query {
	return stream.Query{Request: stream.Request{
		Selectors: selectors, Start: max(start, series.MinTime), End: min(end, series.MaxTime),
		ShardWait: stream.DefaultShardWait,
	}}
}
