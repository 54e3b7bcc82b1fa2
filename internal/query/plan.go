package query

import (
	"context"
	"iter"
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

// windowLimit returns the most that the window of an input with these shards may hold.
// In a wide tree each carries a small part of the stream, and needs no more for its bursts.
func (e *Engine) windowLimit(shards []int) int {
	return min(max(tierWindows/e.cfg.Topology.Shards*max(len(shards), 1), windowMin), windowMax)
}

// A run is one stream being served: its inputs share one goroutine and one account.
type run struct {
	*Engine
	ctx     context.Context
	order   feed.OpenRequest
	out     feed.Outlet
	pump    *feed.Pump
	account *flow.Account
	timer   *time.Timer
	inputs  int // that divide the account's share
	// attempts holds every open stream from below.
	attempts map[*attempt]struct{}
	// rotation varies, from one query to the next, which replica sends the data.
	rotation int
	// gaveUp says that some input has already been waited for in vain.
	gaveUp bool
}

// run serves order to out, and closes account.
func (e *Engine) run(ctx context.Context, order feed.OpenRequest, out feed.Outlet, account *flow.Account, parking feed.Parking) error {
	defer account.Close()
	parking.Allowance = int64(2 * e.children(order.Tier, order.Shards) * flow.SteadyWindow)
	r := &run{
		Engine: e, ctx: ctx, order: order, out: out, account: account,
		pump: feed.NewPump(ctx, out, account, parking), timer: time.NewTimer(time.Hour), attempts: make(map[*attempt]struct{}),
	}
	r.timer.Stop()
	if len(order.Lineage) > 0 {
		r.rotation = int(order.Lineage[0] >> 48)
	}
	if err := account.Require(e.overhead(order)); err != nil {
		return err
	}
	return r.pump.Run(order.Request, r.open)
}

// open builds the tree below this server, and asks every child at once.
func (r *run) open(req stream.Request) (stream.Source, error) {
	r.inputs = r.children(r.order.Tier, req.Shards)
	sources := make([]stream.Source, 0, r.inputs)
	for shards := range r.groups(r.order.Tier, req.Shards) {
		part := req
		part.Shards = shards
		if r.order.Tier > 1 {
			sources = append(sources, r.openSubtree(part))
		} else {
			sources = append(sources, r.openShard(part))
		}
	}
	return merge.New(sources...), nil
}

func (r *run) openSubtree(req stream.Request) stream.Source {
	in := r.newInput(req, r.subtreeRoute(r.order.Tier-1, req.Shards[0]))
	in.start()
	return in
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

// groups splits shards among the children of a server of the given tier. A
// leaf's children are single shards.
func (e *Engine) groups(tier int, shards []int) iter.Seq[[]int] {
	t := e.cfg.Topology
	return func(yield func([]int) bool) {
		for rest := shards; len(rest) > 0; {
			owner, n := t.Owner(tier-1, rest[0]), 1
			for n < len(rest) && t.Owner(tier-1, rest[n]) == owner {
				n++
			}
			if !yield(rest[:n:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

func (e *Engine) children(tier int, shards []int) (n int) {
	for range e.groups(tier, shards) {
		n++
	}
	return n
}

// floor is the memory with which a run can always advance: every input's least
// window, and one more for a spare. One is enough, since a run waits for one
// input at a time.
func (e *Engine) floor(order feed.OpenRequest) int64 {
	each, once := windowFloor, windowFloor
	if order.Tier == 1 {
		each, once = quorumFloor, once+windowFloor // a third replica's, to settle a conflict
	}
	return int64(e.overhead(order) + feed.PumpFloor + e.children(order.Tier, order.Shards)*each + once)
}

// overhead is what a run holds beside its windows and frames.
func (e *Engine) overhead(order feed.OpenRequest) int {
	// Each child is sent a copy of the order, and each input keeps a cursor.
	each := inputBytes + 2*len(order.After.Key) + len(order.Through)
	for _, s := range order.Selectors {
		each += selectorBytes(s)
	}
	once := runBytes
	if order.Tier == 1 {
		each, once = 2*each, once+unionBytes
		if order.Step > 0 {
			each += resample.Bytes
		}
	}
	return once + each*e.children(order.Tier, order.Shards)
}

func selectorBytes(s selector.Selector) (n int) {
	for _, m := range s {
		n += 8 + len(m.Name) + len(m.Value)
	}
	return n
}
