package query

import (
	"runtime"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query/admission"
)

const (
	// A query whose groups do not fit memory takes several passes. A leaf's pass only reads one
	// shard again. The root's repeats the work of the whole tree, so it is allowed fewer.
	maxShardPasses, maxRootPasses = 256, 32
	// A run's own goroutine cannot feed more than maxWorkers.
	maxWorkers = 8
	// operatorFloor is the memory for tables that a run is admitted with, so
	// that a small query cannot be refused halfway.
	operatorFloor = 128 << 10
	// maxOperatorExcess is what operators may take elsewhere when the Large pool is full.
	maxOperatorExcess = 4 << 20
)

// compile returns the plan of a client's request, or nil if it asks for what is stored.
func compile(req stream.Query, scope selector.Scope) (*promql.Plan, error) {
	if req.PromQL == "" && req.Step == 0 {
		return nil, nil
	}
	return promql.Compile(req, scope)
}

// spareCores returns how many workers a leaf's job may have.
// Leaves on one machine all work at once, and share its cores.
func spareCores(cfg Config) int {
	leaves := 0
	for _, leaf := range cfg.Topology.Snapshot().Tier(1) {
		if leaf.Host() == cfg.Self.Host() {
			leaves++
		}
	}
	return workersOn(runtime.GOMAXPROCS(0) / max(leaves, 1))
}

func workersOn(cores int) int {
	if cores < 2 {
		return 0
	}
	return min(cores, maxWorkers)
}

// newEnv returns the surroundings of a run's PromQL operators. Together they may hold the query's share,
// and most of that is divided among their tables. What they need and memory cannot get goes in excess.
func (r *streamRun) newEnv(memory, excess *flow.Reservation, tables, maxPasses, workers int) *promql.Env {
	ledger := r.cfg.Ledger
	limit := admission.QueryShare(ledger)
	if held := r.req.taskBytes; held > 0 { // no wait would free that, nor the room that tables leave
		limit = min(limit, max(ledger.Limit(flow.Large)-held-r.floor(r.req)-clientFloor, 0)*2/3)
	}
	r.crowdedOut = fault.New(fault.MemoryBudget, "other queries hold the memory for the query's groups; "+
		"retry later, or raise the server's memory")
	reserve := func(bytes int64, optional bool) error {
		bytes = max(0, bytes-operatorFloor)
		// A table can do with less, so tables leave room to admit other queries.
		if more := bytes - memory.Bytes() - excess.Bytes(); optional && more > 0 && !r.mayGrow(ledger.Free(flow.Large)-more >= limit/2) {
			r.crowdedOut.NeededBytes, r.crowdedOut.LimitBytes = bytes, limit
			return r.crowdedOut
		}
		err := memory.Resize(bytes)
		lacking := bytes - memory.Bytes()
		mayBorrow := !optional && lacking <= maxOperatorExcess
		if (lacking <= excess.Bytes() || mayBorrow) && excess.Resize(lacking) == nil {
			return nil
		}
		return err
	}
	each := limit
	if r.req.Streams > 1 {
		reserve, each = r.req.guest.ShareLimit(reserve, r.req.Streams, limit), limit/int64(r.req.Streams)
	}
	return &promql.Env{
		Reserve: reserve, MaxBytes: limit, TableBytes: each * 3 / 4 / int64(tables), MaxPasses: maxPasses,
		AwaitTable: r.awaitTable, Working: r.working, Sparse: r.out.Sparse, SparseTail: r.out.SparseTail,
		Workers: min(workers, int(each/8/promql.WorkerBytes)),
	}
}

// evaluate runs a plan on the root, or with none the stage in the run's request.
func (r *streamRun) evaluate(plan *promql.Plan) error {
	memory, excess := r.account.Tables(), r.cfg.Ledger.Empty(flow.Overdraft)
	if r.account.Pool() == flow.Small {
		excess = r.cfg.Ledger.Empty(flow.Small)
	}
	defer memory.Release()
	defer excess.Release()
	defer r.endTurn()
	tables, maxPasses, workers := streamsOf(plan)+1, maxRootPasses, workersOn(runtime.GOMAXPROCS(0))
	if r.req.Tier == 1 {
		tables, workers = max(len(r.req.Shards), 1), r.spareCores
		maxPasses = tables * maxShardPasses
	}
	r.env = r.newEnv(memory, excess, tables, maxPasses, workers)
	if r.req.Tier > 1 {
		r.env.Children = r.req.children()
	}
	if err := r.env.HoldTables(r.req.Request); err != nil {
		return err
	}
	return r.pump.Run(r.req.Request, func(req stream.Request) (stream.Source, error) {
		r.env.Restart()
		if plan != nil {
			return openRetained(req, func(req stream.Request) stream.Source {
				open := func() stream.Source { return plan.Open(r.env, req, r.readRetained) }
				return &inTurn{Source: open(), run: r, open: open}
			}), nil
		}
		return promql.Fold(r.env, req, r.merge(req)), nil
	})
}

// streamsOf returns the most merges that a run has open at once.
func streamsOf(plan *promql.Plan) int {
	if plan == nil {
		return 1
	}
	return max(plan.Streams(), 1)
}
