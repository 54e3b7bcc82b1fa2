package query

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/resample"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// The sizes of an input's window.
const (
	windowFloor = 16 << 10
	digestFloor = 4 << 10
	// A tier's windows divide tierWindows by their shards, within these bounds.
	tierWindows          = 768 << 20
	windowMin, windowMax = 1 << 20, 8 << 20
	// secondShare divides the window of a shard's second replica. It holds for samples as for
	// digests, so that a leaf's memory does not depend on how its replicas differ.
	secondShare = 4
	// Larger frames save nothing once they go in bursts, and each size fills a pool of its own.
	frameMax = 128 << 10
	// windowHorizon outlasts a switch, so one below is rarely felt above.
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
	inputs  int // that divide the account's share
	// attempts holds every open stream from below.
	attempts map[*attempt]struct{}
	// missedShard says that some input has already been waited for in vain.
	missedShard bool
}

// run serves req to out. If review is not zero, it parks the tree below for a reader that stalls or slows down.
func (e *Engine) run(ctx context.Context, req feed.OpenRequest, out feed.Outlet, account *flow.Account, review time.Duration) error {
	if err := account.Require(e.overhead(req)); err != nil {
		return err
	}
	parking := feed.Parking{Review: review, Allowance: int64(2 * e.children(req.Tier, req.Shards) * flow.SteadyWindow)}
	r := &run{Engine: e, ctx: ctx, req: req, out: out, account: account, attempts: make(map[*attempt]struct{})}
	r.pump, r.timer = feed.NewPump(ctx, out, account, parking), time.NewTimer(time.Hour)
	r.timer.Stop()
	return r.pump.Run(req.Request, r.open)
}

// open builds the tree below this server, and asks every child at once.
func (r *run) open(req stream.Request) (stream.Source, error) {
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
	return merge.New(sources...), nil
}

func (r *run) openShard(req stream.Request) stream.Source {
	var source stream.Source
	if req.Step > 0 {
		source = resample.New(req, r.openQuorum(req.Shards[0], resample.Widen(req)))
	} else {
		source = r.openQuorum(req.Shards[0], req)
	}
	if req.AllowPartial {
		source = &optionalShard{Source: source, shard: req.Shards[0], cursor: req.After.Clone()}
	}
	return source
}

// floor is the memory with which a run can always advance: every input's least
// window, and one more for a spare. One is enough, since a run waits for one
// input at a time.
func (e *Engine) floor(req feed.OpenRequest) int64 {
	each := windowFloor
	if req.Tier == 1 {
		each = quorumFloor
	}
	return int64(e.overhead(req) + feed.PumpFloor + e.children(req.Tier, req.Shards)*each + windowFloor)
}

// overhead is what a run holds beside its windows and frames.
func (e *Engine) overhead(req feed.OpenRequest) int {
	// Each child is sent a copy of the request, and each input keeps a cursor.
	each := inputBytes + 2*len(req.After.Key) + len(req.Through)
	for _, s := range req.Selectors {
		each += selectorBytes(s)
	}
	once := runBytes
	if req.Tier == 1 {
		each, once = 2*each, once+unionBytes
		if req.Step > 0 {
			each += resample.Bytes
		}
	}
	return once + each*e.children(req.Tier, req.Shards)
}

func selectorBytes(s selector.Selector) (n int) {
	for _, m := range s {
		n += 8 + len(m.Name) + len(m.Value)
	}
	return n
}
