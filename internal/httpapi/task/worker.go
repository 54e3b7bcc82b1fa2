package task

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query"
	"kestrelgrid.example/sluice/internal/transfer/worker"
)

type server struct {
	Config
	worker *worker.Worker
	calls  map[string]transport.CallHandler
	tasks  *prometheus.CounterVec
	bytes  prometheus.Counter
}

func newServer(config Config) *server {
	s := &server{Config: config}
	s.worker = &worker.Worker{
		ExportTo: config.Topology.Snapshot().ExportTo, Ledger: config.Ledger, Cores: runtime.GOMAXPROCS(0),
		Transport: sync.OnceValues(func() (http.RoundTripper, error) {
			if config.Store != nil {
				return config.Store, nil
			}
			return s3.NewTransport(worker.SocketBytes(config.Ledger))
		}),
	}
	s.calls = map[string]transport.CallHandler{
		offerCall:   inJSON(s.Ledger, offerCall, s.offer),
		runCall:     inJSON(s.Ledger, runCall, unscoped(s.runReading)),
		scopedCall:  inJSON(s.Ledger, scopedCall, s.runScoped),
		restoreCall: inJSON(s.Ledger, restoreCall, unscoped(s.run)),
		pollCall:    inJSON(s.Ledger, pollCall, s.poll),
	}
	factory := promauto.With(config.Metrics)
	s.tasks = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "sluice_export_tasks_total",
		Help: "Tasks of in-cluster exports that have ended on this server, by outcome: written, or an error's code.",
	}, []string{"outcome"})
	s.tasks.WithLabelValues("written")
	s.bytes = factory.NewCounter(prometheus.CounterOpts{
		Name: "sluice_export_task_bytes_total",
		Help: "Bytes of the files that this server has written to object storage.",
	})
	return s
}

func inJSON[Message, Answer any](
	ledger *flow.Ledger, method string, handle func(context.Context, *topology.Node, Message) (Answer, error),
) transport.CallHandler {
	return func(ctx context.Context, root *topology.Node, text []byte) ([]byte, error) {
		memory, err := params.ReserveJSON(ledger, text)
		if err != nil {
			return nil, err
		}
		defer memory.Release()
		var message Message
		if err := json.Unmarshal(text, &message); err != nil {
			return nil, fault.New(fault.BadRequest, "the message is not what the endpoint takes: %.200v", err)
		}
		params.ShrinkJSON(memory, text) // a small server needs the room for the task
		bytes := memory.Bytes()
		memory.Release()
		kept, err := ledger.Reserve(poolOf(method), bytes)
		if err != nil {
			return nil, err
		}
		defer kept.Release()
		answer, err := handle(ctx, root, message)
		if err != nil {
			return nil, err
		}
		return json.Marshal(answer)
	}
}

func (s *server) offer(_ context.Context, _ *topology.Node, search task.Search) (task.Worker, error) {
	self := task.Worker{
		Name: s.Self.Name, Machine: s.Self.Host(), Cores: s.worker.Cores, MachineCores: runtime.NumCPU(),
	}
	return self, s.worker.CheckAddress(search.Address)
}

func (s *server) poll(ctx context.Context, _ *topology.Node, poll task.Poll) (task.Status, error) {
	return s.worker.Poll(ctx, poll), nil
}

// A runner does a task.
type runner = func(context.Context, *topology.Node, task.Task) (task.Outcome, error)

// unscoped refuses a Scope that the driver has put into its task, since the root has not checked that.
func unscoped(run runner) runner {
	return func(ctx context.Context, root *topology.Node, t task.Task) (task.Outcome, error) {
		if len(t.Scope) > 0 {
			return task.Outcome{}, fault.New(fault.BadRequest, "only a root may give a task its scope")
		}
		return run(ctx, root, t)
	}
}

// runScoped is runReading for a task to which the root has added a Scope.
func (s *server) runScoped(ctx context.Context, root *topology.Node, t task.Task) (task.Outcome, error) {
	if len(t.Scope) == 0 {
		return task.Outcome{}, fault.New(fault.BadRequest, "the task has lost its scope")
	}
	return s.runReading(ctx, root, t)
}

// runReading is run for a client that need only have the right to read.
func (s *server) runReading(ctx context.Context, root *topology.Node, t task.Task) (task.Outcome, error) {
	if t.Day != nil && t.Day.Action.Saves() {
		return task.Outcome{}, fault.New(fault.BadRequest, "a task that writes to the cluster must go to %s", task.RestorePath)
	}
	return s.run(ctx, root, t)
}

func (s *server) run(ctx context.Context, root *topology.Node, t task.Task) (task.Outcome, error) {
	began := time.Now()
	written, err := s.writeWatched(ctx, root, t)
	samples, bytes := written.File.Rows+written.Day.Tally.Samples+written.Day.Restored.Saved, written.File.Bytes+written.Day.File.Bytes
	outcome, detail := "written", []any{"samples", samples, "bytes", bytes}
	if err != nil {
		outcome, detail = string(fault.From(err).Code), []any{"error", err.Error()}
	}
	s.tasks.WithLabelValues(outcome).Inc()
	s.bytes.Add(float64(bytes))
	s.Log.Info("export task", append([]any{
		"outcome", outcome, "id", fmt.Sprintf("%.64s", t.Job), "task", fmt.Sprintf("%.64s", t.Name),
		"token", fmt.Sprintf("%.64s", t.Token), "seconds", time.Since(began).Seconds(),
	}, detail...)...)
	return written, err
}

// writeWatched is write, which the root's silence ends if the task allows that.
func (s *server) writeWatched(ctx context.Context, root *topology.Node, t task.Task) (task.Outcome, error) {
	if !t.Watched {
		return s.write(ctx, root, t)
	}
	isWatched := func() bool { return s.worker.IsWatched(t.ID) }
	return transport.WhileCallerAnswers(ctx, isWatched, func(ctx context.Context) (task.Outcome, error) { return s.write(ctx, root, t) })
}

func (s *server) write(ctx context.Context, root *topology.Node, t task.Task) (task.Outcome, error) {
	if len(s.Topology.Snapshot().ExportTo) == 0 {
		return task.Outcome{}, fault.New(fault.Unavailable, `this server's topology has no "export_to"`)
	}
	if len(t.State.Missing) > s.Topology.Snapshot().Shards { // the outcome would repeat them, at many times their size
		return task.Outcome{}, fault.New(fault.BadRequest, "the task misses more shards than the cluster has")
	}
	if err := s.Cancelled.Check(t.Job); err != nil {
		return task.Outcome{}, err
	}
	granted, err := selector.ParseScope(t.Scope...)
	if err != nil {
		return task.Outcome{}, err
	}
	ctx, held := flow.WithRequest(ctx)
	defer held.End()
	form, err := params.FromValues(ctx, t.Parameters, granted, s.Ledger)
	if err != nil {
		return task.Outcome{}, err
	}
	defer form.Release()
	req, plan, err := form.ExportPlan(s.Topology, t.ShardCount)
	scope, badScope := scopeOf(t, form)
	if err := cmp.Or(err, badScope, form.RefuseUnread()); err != nil {
		return task.Outcome{}, err
	}
	who := query.Client{
		Address: "through " + root.Name, Scope: scope, Purpose: fmt.Sprintf("in-cluster export, %.64s", t.Name),
		Job: fmt.Sprintf("%.64s", t.Job), Plan: plan, Task: true, TaskID: t.ID, TaskRoot: root, Overrides: new(stream.OverrideSet),
	}
	who.Token = fmt.Sprintf("%.64s", t.Token)
	if t.Day != nil {
		who.Purpose = fmt.Sprintf("%.64s", t.Name)
		memory, err := s.Ledger.Reserve(poolOf(runCall), form.Bytes())
		if err != nil {
			return task.Outcome{}, err
		}
		defer memory.Release()
		form.Release()
		return s.doDay(ctx, t, req, who)
	}
	who.Resampling = s.resampling(plan, req.Request)
	outcome, err := s.worker.Run(ctx, t, who.Resampling, func(ctx context.Context, taskBytes int64, ending func()) (worker.Source, error) {
		who.Overhead, who.Ending = taskBytes+form.Bytes(), ending
		form.Release()
		return s.Open(ctx, req, who)
	})
	outcome.Warnings = result.WithOverrides(plan.ExportWarnings(), who.Overrides.All())
	if plan != nil && plan.Zone != nil {
		outcome.ZoneDigest = plan.Zone.Digest()
	}
	return outcome, err
}

// resampling returns the plan's work if the task's encoders should do it, and otherwise nil. An aggregate is smaller than
// its samples, so the leaves compute it unless those can come straight from storage to a worker, as every machine has one.
func (s *server) resampling(plan *promql.Plan, req stream.Request) *promql.Resampling {
	r := plan.Resampling(req)
	if r != nil && r.Aggregates() && (s.Self.Role != topology.Worker || s.Topology.Snapshot().Shards > query.MostChildren(s.Self)) {
		return nil
	}
	return r
}
