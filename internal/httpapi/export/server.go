package export

import (
	"cmp"
	"log/slog"
	"net/http"
	"runtime"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/memo"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query"
)

// Config is what the export endpoints need.
type Config struct {
	Engine   *query.Engine
	Topology *topology.Holder
	Ledger   *flow.Ledger
	Log      *slog.Logger
	Metrics  prometheus.Registerer
	// Tokens is nil on a node without credentials.
	Tokens *token.Registry
	// Cancelled may be nil.
	Cancelled *Cancellations
	// OnDaily, if set, is given the reads of each daily job that has ended well. It must not block.
	OnDaily func([]daily.Job)
}

type server struct {
	Config
	open    backend.Opener
	metrics metrics
	jobs    *jobMetrics
	// formatters counts the extra goroutines that format text, for all exports together.
	formatters chan struct{}
	// striped maps an id to the *nativeExport that connections may join with it.
	striped sync.Map
	// histories limits the bytes that all stripes keep, to send them again.
	histories *semaphore.Weighted
	trailers  memo.Map[rememberedTrailer]
}

// Register adds /api/v1/export, and the paths below it, to mux.
func Register(mux *route.Mux, config Config) {
	RegisterOpener(mux, config, backend.EngineOpener(config.Engine))
}

// RegisterOpener is Register with open in place of config.Engine.
func RegisterOpener(mux *route.Mux, config Config, open backend.Opener) {
	// More would find no core, and stalled readers could use them to hold all Elastic memory.
	formatters := min(2*int64(runtime.GOMAXPROCS(0)), config.Ledger.Limit(flow.Elastic)/2/formatterBytes)
	s := &server{Config: config, open: open, metrics: newMetrics(config.Metrics), jobs: newJobMetrics(config.Metrics)}
	s.formatters = make(chan struct{}, formatters)
	s.histories = semaphore.NewWeighted(config.Ledger.Limit(flow.Elastic) / historyShare)
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		mux.HandleFunc(method+" /api/v1/export", route.Read, s.serveExport)
		mux.HandleFunc(method+" /api/v1/export/survey", route.Read, s.aboutExport(s.serveSurvey))
		mux.HandleFunc(method+" /api/v1/export/trailer", route.Read, s.aboutExport(s.serveTrailer))
		mux.HandleFunc(method+" "+result.TallyPath, route.Read, s.aboutExport(s.serveTally))
		mux.HandleFunc(method+" "+result.DailyInputPath, route.Read, s.aboutExport(s.serveDailyInput))
		mux.HandleFunc(method+" "+result.CutoffPath, route.Read, s.aboutExport(s.serveCutoff))
		mux.HandleFunc(method+" "+CountPath, route.Read, respond.OrError(s.serveCount))
	}
	mux.HandleFunc("POST /api/v1/export/stripe", route.Read, respond.OrError(s.serveStripe))
	mux.HandleFunc("POST "+result.JobPath, route.Read, respond.OrError(s.serveJob))
	mux.HandleFunc("POST "+result.DailyPath, route.Read, s.aboutExport(s.serveDaily))
	mux.HandleFunc("GET "+RetentionPath, route.Read, respond.OrError(s.serveRetention))
	mux.HandleFunc("GET "+result.ShardsPath, route.Read, respond.OrError(s.serveShards))
}

func (s *server) serveShards(w http.ResponseWriter, r *http.Request) error {
	t, form := s.Topology.Snapshot(), params.OfURLWithMemory(r, s.Ledger)
	scope, err := form.Scope()
	view := result.View{ShardCount: result.ShardCount{Now: t.Shards, First: t.FirstShards()}}
	if scope.IsLimited() {
		view.Scope, view.ExtraLabels = scope.String(), make(map[string]string)
		extra, _ := form.ExtraLabels() // Scope has read them
		for _, label := range extra {
			view.ExtraLabels[label.Name] = label.Value
		}
	}
	return AnswerJSON(w, r, func() (any, error) { return view, cmp.Or(err, form.RefuseUnread()) })
}

// clusterOf returns the topology by which a request that was read with ExportPlan numbers its shards.
func (s *server) clusterOf(req stream.Query) *topology.Topology {
	return s.Topology.Snapshot().AsOf(req.ShardCount)
}

// A question is the export that a request is about. Its plan is nil for raw samples.
type question struct {
	req  stream.Query
	plan *promql.Plan
	who  query.Client
}

// client returns who asks, for a query with the given purpose.
func (q question) client(purpose string) query.Client {
	q.who.Purpose = purpose
	return q.who
}

// aboutExport returns a handler that reads an export's parameters for serve.
// serve reads its own, and refuses the others.
func (s *server) aboutExport(
	serve func(http.ResponseWriter, *http.Request, *params.Form, question) error,
) http.HandlerFunc {
	return respond.OrError(func(w http.ResponseWriter, r *http.Request) error {
		form, err := params.Read(w, r, s.Ledger)
		if err != nil {
			return err
		}
		req, plan, err := form.ExportPlan(s.Topology, r.Header.Get(result.ShardCountHeader))
		if err != nil {
			return err
		}
		scope, err := form.Scope()
		if err != nil {
			return err
		}
		form.Allow("format", "label_columns", native.VersionParameter, "continues") // the rest of an export's
		return serve(w, r, form, question{req, plan, query.Client{Address: r.RemoteAddr, Scope: scope}})
	})
}

type metrics struct {
	exports        *prometheus.CounterVec
	samples, bytes prometheus.Counter
	seconds        prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	m := metrics{
		exports: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sluice_exports_total",
			Help: "Exports that have ended, by outcome: complete, partial, or an error's code.",
		}, []string{"outcome"}),
		samples: factory.NewCounter(prometheus.CounterOpts{
			Name: "sluice_export_samples_total", Help: "Samples that exports have taken from the tree.",
		}),
		bytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "sluice_export_bytes_total", Help: "Bytes that exports have sent to their clients.",
		}),
		seconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "sluice_export_duration_seconds", Help: "How long exports took.",
			Buckets: prometheus.ExponentialBuckets(0.01, 4, 11),
		}),
	}
	// An alert on a counter's increase misses its first event unless it starts at 0.
	for _, outcome := range []string{"complete", "partial", "shard_unavailable", "memory_budget", "internal"} {
		m.exports.WithLabelValues(outcome)
	}
	return m
}
