package query

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// The sizes of an input's window.
const (
	windowFloor = 16 << 10
	digestFloor = 4 << 10
	// A tier's windows divide tierWindows by their shards, within these bounds.
	tierWindows          = 768 << 20
	windowMin, windowMax = 1 << 20, 8 << 20
	// secondShare divides the window of a shard's second replica. It applies whether that sends
	// digests or samples, so that a leaf's memory does not depend on how its replicas differ.
	secondShare = 4
	// Frames above frameMax would save no wake-ups, since credit is granted in bursts,
	// and each further size would keep a pool of idle buffers.
	frameMax = 128 << 10
	// windowHorizon is longer than it takes to replace a node, so the tiers above rarely notice that.
	windowHorizon = 500 * time.Millisecond
	// runBytes covers a run's stack, and the state of its inputs is inputBytes each.
	runBytes   = 16 << 10
	inputBytes = 1 << 10
)

// windowLimits sizes the window of an input for req. In a wide tree each input
// carries a small part of the stream, and needs no more than that for its bursts.
func (r *run) windowLimits(req stream.Request, secondReplica bool) flow.WindowLimits {
	limits := flow.WindowLimits{Floor: windowFloor, MaxFrame: frameMax, Horizon: windowHorizon, Siblings: r.inputs + 1}
	limits.Max = min(max(tierWindows/r.cfg.Topology.Shards*max(len(req.Shards), 1), windowMin), windowMax)
	if req.Content == stream.Digests {
		limits.Floor = digestFloor
	}
	if secondReplica {
		limits.Max /= secondShare
	}
	return limits
}

// A run is one stream being served: its inputs share one goroutine and one account.
type run struct {
	*Engine
	ctx     context.Context
	req     feed.OpenRequest
	out     feed.Outlet
	pump    *feed.Pump
	account *flow.Account
	timer   *time.Timer
	env     *promql.Env // set if the run computes
	inputs  int         // that divide the account's share
	// attempts holds every open stream from below.
	attempts map[*attempt]struct{}
	// missedShard says that the wait for some input has already failed.
	missedShard bool
	// racedReplica says that a replica may have two of the run's streams, for a moment. If it then
	// lacks memory, that is no reason to refuse the query, even before its first record.
	racedReplica bool
}

// run serves req to out, through plan if that is set.
// If review is not zero, it parks the tree below for a reader that stalls or slows down.
func (e *Engine) run(ctx context.Context, req feed.OpenRequest, plan *promql.Plan, out feed.Outlet,
	account *flow.Account, review time.Duration) error {
	if err := account.Require(e.overhead(req, plan)); err != nil {
		return err
	}
	parking := feed.Parking{Review: review, Allowance: int64(2 * e.children(req.Tier, req.Shards) * flow.SteadyWindow)}
	r := &run{Engine: e, ctx: ctx, req: req, out: out, account: account, attempts: make(map[*attempt]struct{})}
	r.pump, r.timer = feed.NewPump(ctx, out, account, parking), time.NewTimer(time.Hour)
	r.timer.Stop()
	if plan != nil || req.Stage != nil {
		return r.evaluate(plan)
	}
	if req.Tier > 1 { // every record lies in an input's frame
		r.pump.DeferCopies()
	}
	return r.pump.Run(req.Request, func(rest stream.Request) (stream.Source, error) { return r.merge(rest), nil })
}

// merge builds the tree below this server, and asks every child at once.
func (r *run) merge(req stream.Request) stream.Source {
	r.inputs = r.children(r.req.Tier, req.Shards)
	sources := make([]stream.Source, 0, r.inputs)
	for shards := range r.groups(r.req.Tier, req.Shards) {
		part := req
		part.Shards = shards
		if r.req.Tier > 1 {
			sources = append(sources, r.openInput(part, r.route(r.req.Tier-1, shards[0])))
		} else {
			sources = append(sources, r.openShard(part))
		}
	}
	return merge.New(sources...)
}

func (r *run) openShard(req stream.Request) stream.Source {
	openQuorum := func(raw stream.Request) stream.Source { return r.openQuorum(req.Shards[0], raw) }
	var source stream.Source
	if req.Stage != nil {
		source = promql.OpenShard(r.env, req, openQuorum)
	} else {
		source = openQuorum(req)
	}
	if req.AllowPartial {
		source = &optionalShard{Source: source, shard: req.Shards[0], cursor: req.After.Clone()}
	}
	return source
}

// floor is the memory with which a run can always advance: every input's least
// window, and one more for a spare. One is enough, since a run waits for one
// input at a time.
func (e *Engine) floor(req feed.OpenRequest, plan *promql.Plan) int64 {
	each := windowFloor
	if req.Tier == 1 {
		each = quorumFloor
	}
	inputs := streamsOf(plan) * e.children(req.Tier, req.Shards)
	return int64(e.overhead(req, plan) + feed.PumpFloor + inputs*each + windowFloor)
}

// overhead is what a run holds beside its windows and frames.
func (e *Engine) overhead(req feed.OpenRequest, plan *promql.Plan) int {
	// Each child is sent a copy of the request, and each input keeps a cursor.
	each := inputBytes + 2*len(req.After.Key) + len(req.Through) + len(req.Stage)
	for _, s := range req.Selectors {
		each += selectorBytes(s)
	}
	once := runBytes
	if req.Tier == 1 {
		each, once = 2*each, once+unionBytes
	}
	if plan != nil || req.Stage != nil {
		once += operatorFloor + promql.FoldBytes
		if req.Tier == 1 {
			each += streamsOf(plan) * promql.ShardBytes
		}
	}
	if plan != nil {
		once += plan.Bytes()
		each += plan.StageBytes()
	}
	return once + each*e.children(req.Tier, req.Shards)
}

func selectorBytes(s selector.Selector) (n int) {
	for _, m := range s {
		n += 8 + len(m.Name) + len(m.Value)
	}
	return n
}
