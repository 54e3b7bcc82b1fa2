package query

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query/quorum"
)

// A streamRun is one stream being served: its inputs share one goroutine and one account.
type streamRun struct {
	*Engine
	ctx        context.Context
	req        streamJob
	out        feed.Outlet
	pump       *feed.Pump
	account    *flow.Account
	timer      *time.Timer
	began      time.Time
	env        *promql.Env // set if the run computes
	inputs     int         // that divide the account's share
	lastFrames int         // that its data inputs have begun
	// attempts holds every open stream from below.
	attempts map[*streamAttempt]struct{}
	rollCall rollCall
	// probedMachines has when the inputs on each machine were last probed together.
	probedMachines map[string]time.Time
	// relay, if set, is the root through which shards are read.
	relay *topology.Node
	// noDetourUntil has the shards whose detour has failed.
	noDetourUntil map[int]time.Time
	// missedShard says that the wait for some input has already failed.
	missedShard bool
	// racedReplica says that a replica may have two of the run's streams, for a moment. If it then
	// lacks memory, that is no reason to refuse the query, even before its first record.
	racedReplica bool
	// crowdedOut is the refusal that its tables get while another query has the turn.
	crowdedOut *fault.Error
	hasTurn    bool
	// quorums reads the shards, if the run does a leaf's job.
	quorums quorum.Group
}

// run serves req to out.
// If review is not zero, it parks the tree below for a reader that stalls or slows down.
func (e *Engine) run(ctx context.Context, req streamJob, out feed.Outlet, account *flow.Account, review time.Duration) error {
	if err := account.Require(e.overhead(req)); err != nil {
		return err
	}
	parking := feed.Parking{Review: review, Allowance: int64(2 * req.children() * flow.SteadyWindow)}
	r := &streamRun{Engine: e, ctx: ctx, req: req, out: out, account: account, attempts: make(map[*streamAttempt]struct{})}
	r.pump, r.timer = feed.NewPump(ctx, out, account, parking), time.NewTimer(time.Hour)
	r.timer.Stop()
	if req.isLimited {
		r.pump.HideSkippedKeys(req.After)
	}
	r.began, r.relay = time.Now(), r.recentRelay()
	r.quorums = quorum.Group{Server: &e.confirming, Run: r, QueryTopology: req.topology, ShardWait: req.ShardWait, Began: r.began}
	if req.plan != nil || req.Stage != nil {
		return r.evaluate(req.plan)
	}
	r.pump.DeferCopies() // every record lies in a buffer that goes to Release
	return r.pump.Run(req.Request, func(rest stream.Request) (stream.Source, error) {
		if req.resamples {
			return openRetained(rest, r.readRetained), nil
		}
		return r.merge(rest), nil
	})
}

// merge builds the tree below this server, and asks every child at once.
func (r *streamRun) merge(req stream.Request) stream.Source {
	if req.Stage != nil && r.readsSideBySide(req) {
		return promql.OpenShard(r.env, req, r.merge)
	}
	groups := slices.Collect(groups(r.req.tree, r.req.Tier, req.Shards))
	if r.inputs = len(groups); r.req.readAhead > 0 && r.inputs > 0 { // or all tasks would queue at the same few nodes
		first := r.req.Ancestors[0] % uint64(r.inputs)
		groups = slices.Concat(groups[first:], groups[:first])
	}
	sources := make([]stream.Source, 0, r.inputs)
	for _, shards := range groups {
		part := req
		part.Shards = shards
		if r.req.Tier > 1 {
			route := r.route(r.req.topology, r.req.Tier-1, shards[0])
			sources = append(sources, r.openInput(quorum.InputSpec{Request: part, Route: route, Patience: r.req.ShardWait}))
		} else {
			sources = append(sources, r.openShard(part))
		}
	}
	return merge.New(sources...)
}

// readsSideBySide reports whether a leaf computes a stage from the merge of its shards, so that all their replicas
// are at work at once. A partial result computes each shard by itself, since it may lose one midway.
func (r *streamRun) readsSideBySide(req stream.Request) bool {
	return r.req.Tier == 1 && len(req.Shards) > 1 && !req.AllowPartial
}

func (r *streamRun) openShard(req stream.Request) stream.Source {
	residue := r.req.topology.Placement().Residue(req.Shards[0])
	if req.Tally != nil {
		return r.openTally(residue, req)
	}
	openRaw := func(raw stream.Request) stream.Source { return r.openResidue(residue, raw) }
	var source stream.Source
	if req.Stage != nil {
		source = promql.OpenShard(r.env, req, openRaw)
	} else {
		source = openRaw(req)
	}
	if req.AllowPartial {
		source = &optionalShard{Source: source, shard: req.Shards[0], cursor: req.After.Clone()}
	}
	return source
}
