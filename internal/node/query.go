package node

import (
	"context"
	"strings"

	"kestrelgrid.example/sluice/internal/confirmed"
	"kestrelgrid.example/sluice/internal/httpapi/admin"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/export"
	"kestrelgrid.example/sluice/internal/httpapi/ingest"
	"kestrelgrid.example/sluice/internal/httpapi/prom"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/httpapi/task"
	"kestrelgrid.example/sluice/internal/httpapi/withdraw"
	"kestrelgrid.example/sluice/internal/query"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/learn"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/write"
)

// A queryServer is a root, a mid or a leaf.
type queryServer struct {
	engine        *query.Engine
	writer        *write.Coordinator
	placer        *placer.Placer
	stopSpreading context.CancelFunc
}

func newQueryServer(n *node) (*queryServer, error) {
	placers := &placer.Client{Topology: n.topology, Network: n.network, Self: n.Self, Tokens: n.guard.Tokens}
	p, err := placer.Open(placer.Config{Client: placers, Self: n.Self, Log: n.Log})
	if err != nil {
		return nil, err
	}
	stateDir := n.StateDir
	if stateDir == "" {
		stateDir = confirmed.ChooseFolder(confirmed.DefaultFolders(n.TopologyFile), n.Topology, n.Self.Name)
		n.Log.Info("the server records its confirmed writes in a default folder", "folder", stateDir)
	}
	writer := write.New(write.Config{
		Name: n.Self.Name, Topology: n.topology, Network: n.network, Ledger: n.ledger, Log: n.Log,
		Record: confirmed.FilesIn(stateDir, n.Topology, n.Self.Name),
	})
	q := &queryServer{
		placer: p,
		engine: query.NewEngine(query.Config{
			Topology: n.topology, Self: n.Self, Network: n.network, Ledger: n.ledger, Guard: n.memoryGuard, Log: n.Log,
			SelectorBytes: selectorQuota(n.Topology), Confirmed: writer.Floors().For,
		}),
		writer: writer,
	}
	spreader := heal.Spreader{Placers: p.Client, Self: n.Self}
	spreader.Register()
	ctx, stop := context.WithCancel(context.Background())
	q.stopSpreading = stop
	go spreader.Run(ctx)
	go spreader.Report(ctx, p)
	go n.followTokens(ctx, p)
	recorder := learn.NewRecorder()
	go recorder.Run(ctx, spreader, p, n.Log)
	if n.Self.Tier == 1 {
		go learn.TellStorage(ctx, spreader)
	}
	q.registerMetrics(n)
	n.metrics.MustRegister(p)
	cancelled := new(export.Cancellations)
	export.Register(n.mux, export.Config{
		Engine: q.engine, Topology: n.topology, Ledger: n.ledger, Log: n.Log, Metrics: n.metrics, Cancelled: cancelled,
		OnDaily: recorder.Hear, Tokens: n.guard.Tokens,
	})
	task.Register(n.mux, task.Config{
		Open: backend.EngineOpener(q.engine), Topology: n.topology, Self: n.Self, Network: n.network, Ledger: n.ledger,
		Log: n.Log, Metrics: n.metrics, Cancelled: cancelled, Abandon: q.engine.AbandonTask, Coordinator: q.writer,
	})
	outcomes := respond.NewOutcomes(n.Log, n.metrics)
	prom.Register(n.mux, prom.Config{
		Engine: q.engine, Coordinator: q.writer, Topology: n.topology, Ledger: n.ledger,
		Log: n.Log, Metrics: n.metrics, Outcomes: outcomes, Cancelled: cancelled,
	})
	ingest.Register(n.mux, ingest.Config{Coordinator: q.writer, Ledger: n.ledger, Log: n.Log, Metrics: n.metrics, Outcomes: outcomes})
	withdraw.Register(n.mux, q.writer)
	n.handler = withdraw.NameAttempts(n.mux, q.writer)
	service := status.New(status.Config{
		Topology: n.topology, Self: n.Self, Network: n.network, Cancel: q.engine.Cancel, Cancelled: cancelled,
		ProbeWrites: q.writer.Probe, LookAtMap: p.Look, IsInSilentSite: q.engine.IsInSilentSite,
		Report: func() status.Report { return q.report(n.state()) },
	})
	admin.Register(n.mux, admin.Config{
		Topology: n.topology, Network: n.network, Placer: p, Spreader: spreader, Ledger: n.ledger, Log: n.Log, Gather: service.Gather,
		Undecided: q.writer.Undecided, Floors: writer.Floors(),
	})
	service.RecallCancellations()
	service.Register(n.mux)
	return q, nil
}

func (q *queryServer) registerMetrics(n *node) {
	n.metrics.MustRegister(q.writer)
	n.gauge("suspects", "Nodes that this server routes around.",
		func() int64 { return int64(len(q.engine.Suspects())) })
	n.gauge("large_result_rate_bytes", "Always 0, since large results are no longer held to a rate. See sluice_yielding.",
		func() int64 { return 0 })
	n.gauge("in_flight_limit_bytes", "Bytes of large results that this server may have asked for and not received.",
		func() int64 { return int64(n.network.InFlightBound()) })
	n.counter("input_switches_total", "Inputs that moved to another node.",
		func() int64 { return q.engine.Stats().Switches })
	n.counter("input_races_total", "Spares opened beside a slow input.", func() int64 { return q.engine.Stats().Races })
	n.counter("witness_fetches_total", "Series read again because two replicas differed.",
		func() int64 { return q.engine.Stats().Fetches })
	n.counter("stream_refusals_total", "Streams that did not fit the budget.",
		func() int64 { return q.engine.Stats().Refusals })
	n.counter("memory_shortages_total", "Times that the process came close to its memory cap, if only until the next collection.",
		func() int64 { return n.memoryGuard.Stats().Shortages })
	n.counter("memory_shed_total", "Requests and streams that were refused or ended, since the process was close to its memory cap.",
		func() int64 { return n.memoryGuard.Stats().Shed })
	n.counter("pruned_queries_total", "Queries that read only the shards whose filters may have their labels.",
		func() int64 { return q.engine.Stats().PrunedQueries })
	n.counter("pruned_query_shards_total", "Shards that those queries read.", func() int64 { return q.engine.Stats().PrunedShards })
}

func (q *queryServer) report(self status.Node) status.Report {
	r := status.Report{Node: self, Tokens: q.placer.Tokens.Usage()}
	for _, s := range q.engine.Queries() {
		r.Queries = append(r.Queries, status.Query{
			ID: s.ID, Client: s.Client, Token: s.Token, Purpose: s.Purpose, Selectors: strings.Join(s.Selectors, " "),
			Started: s.Started,
			Series:  s.Series, Samples: s.Samples, Bytes: s.Bytes, Position: s.Position, MemoryBytes: s.MemoryBytes,
			WaitsFor: s.WaitsFor,
		})
	}
	for _, s := range q.engine.Suspects() {
		r.Suspects = append(r.Suspects, status.Suspect{Node: s.Node, Reason: s.Reason})
	}
	return r
}

func (*queryServer) confirm(context.Context) string { return "" }

// health is nearly always ready: a query server holds no samples, and routes around what is down. It refuses writes only when no
// other root records them either, so a proxy gains by leaving it only if such a root is too old to stand in.
func (q *queryServer) health() (status.State, string) {
	if err := q.writer.Floors().Refusal(); err != nil {
		state := status.Ready
		if q.writer.Floors().IsBesideOlderRoot() {
			state = status.ReadOnly
		}
		return state, "it refuses writes: " + err.Error()
	}
	if err := q.writer.Floors().Failure(); err != nil {
		return status.Ready, "another root records its writes, so check its --state-dir: " + err.Error()
	}
	return status.Ready, ""
}

func (q *queryServer) streams() int { return q.engine.Streams() }
func (q *queryServer) drain()       { q.engine.Drain() }
func (q *queryServer) cut()         { q.engine.Close() }

func (q *queryServer) close() error {
	q.stopSpreading()
	q.writer.Close()
	q.placer.Close()
	return nil
}
