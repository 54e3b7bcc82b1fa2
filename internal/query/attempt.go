package query

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

// A streamAttempt is an input's stream from one node. All its methods but poll accept nil, for no streamAttempt.
type streamAttempt struct {
	run    *streamRun
	input  *input
	node   *topology.Node
	id     uint64
	tier   int
	shards []int
	stream *transport.Inbound
	window *flow.Window
	seen   transport.Liveness // at the last tick, or when the wait began
	// called is when a roll call probed it, and heardWhenCalled what its link had heard by then.
	called          time.Time
	heardWhenCalled uint64
	// formerEnd is when the attempt that it has replaced in a move had ended.
	formerEnd time.Time
	// standing is its replica's when it opened, or nil while that is the one which the request expects.
	standing *stream.Standing
}

// open asks node for the rest of the input.
func (in *input) open(node *topology.Node) (*streamAttempt, error) {
	window, grant, err := flow.NewWindow(in.run.account, in.limits, time.Now())
	if err != nil {
		return nil, err
	}
	return in.openIn(window, grant, node), nil
}

func (in *input) openIn(window *flow.Window, grant flow.Grant, node *topology.Node) *streamAttempt {
	r := in.run
	a := &streamAttempt{run: r, input: in, node: node, id: r.newStreamID(), window: window}
	a.send(grant)
	r.attempts[a] = struct{}{}
	return a
}

// send opens a's stream.
func (a *streamAttempt) send(grant flow.Grant) {
	r, in := a.run, a.input
	rest := in.afterFrame()
	a.tier, a.shards = in.hedge.Route.Tier, rest.Shards
	req := feed.OpenRequest{Request: rest, Tier: a.tier, Ancestors: append(slices.Clip(r.req.Ancestors), a.id)}
	req.Brief = r.req.Brief && a.tier > 0
	if a.tier > 0 {
		req.ShardCount = r.req.topology.GrownTo()
	}
	req.Confirmed = a.confirmed()
	if a.tier > 0 {
		req.Streams = max(r.req.Streams, streamsOf(r.req.plan))
		if !r.pump.Started() && !in.late { // a query that runs stands in no queue
			req.Place = r.req.Place
		}
	}
	open := r.cfg.Network.Open
	if in.lostWork || r.req.isSweptByRoot {
		open = r.cfg.Network.OpenUnwatched
	}
	a.stream = open(a.node, req.Encode(), grant)
	a.seen, a.window.Grant = a.stream.Liveness(), a.stream.Grant
}

// confirmed returns the part of the query's Confirmed that is about the attempt's shards, or nil.
func (a *streamAttempt) confirmed() stream.Floors {
	job := &a.run.req
	if a.tier == 0 { // the shard may be one that was split off since the query began
		return job.Confirmed.For(a.run.cfg.Topology.Snapshot().Placement(), []int{a.input.hedge.Route.Shard})
	}
	return job.Confirmed.For(job.topology.Placement(), a.shards)
}

func (a *streamAttempt) server() *topology.Node {
	if a == nil {
		return nil
	}
	return a.node
}

func (a *streamAttempt) ready() <-chan struct{} {
	if a == nil {
		return nil
	}
	return a.stream.Ready()
}

func (a *streamAttempt) await() {
	if a != nil {
		a.stream.Await()
	}
}

// endedAt returns when the stream ended, or the zero time. If its node was never reached, the move to it does not count.
func (a *streamAttempt) endedAt() time.Time {
	seen := a.stream.Liveness()
	if !seen.EndedAt.IsZero() && seen.RoundTrip == 0 && !a.formerEnd.IsZero() {
		return a.formerEnd
	}
	return seen.EndedAt
}

// poll returns the next frame if it has come. If that frame is too large for the window, it makes room.
func (a *streamAttempt) poll() (transport.Frame, error) {
	frame, ok, err := a.stream.Poll()
	if ok && a.takeLoneEdit(frame) {
		frame, ok, err = a.stream.Poll()
	}
	if ok || err != nil {
		return frame, err
	}
	return frame, a.window.Fit(a.stream.Need())
}

// takeLoneEdit consumes a frame that has nothing but the stream's opening Edit. That is no delivery:
// replicas that all open and then fail would otherwise begin the wait anew, for ever.
func (a *streamAttempt) takeLoneEdit(frame transport.Frame) bool {
	record, rest, err := stream.Cut(frame.Bytes)
	if err != nil || record.Kind() != stream.Edit || len(rest) > 0 {
		return false
	}
	a.standing = record.Standing()
	a.window.Consume(cap(frame.Bytes), false, time.Now())
	a.run.pump.Release(frame.Buffer)
	return true
}

// probe returns the node's signs of life since the last call, and sends it a new probe.
func (a *streamAttempt) probe() hedge.Signs {
	if a == nil {
		return hedge.Signs{}
	}
	before, now := a.seen, a.stream.Liveness()
	a.seen = now
	a.stream.Probe()
	return hedge.Signs{
		Heard: now.Heard != before.Heard, Worked: now.Work != before.Work, Blocked: now.WaitsFor != "",
		Unanswered: now.Unanswered, RoundTrip: now.RoundTrip, LinkBytes: a.stream.LinkBytes(),
	}
}

// drop cancels the stream, and returns a channel that closes once the node has acknowledged that.
// If it does not, the nodes below it are told directly.
//
// What waits for that node, here and in close, must not refer to the run, whose memory is given back meanwhile.
func (a *streamAttempt) drop() <-chan struct{} {
	delete(a.run.attempts, a)
	ended := a.stream.Close()
	if engine, t, node, id, tier, shards := a.run.Engine, a.run.req.topology, a.node, a.id, a.tier, a.shards; !flow.IsClosed(ended) && tier > 0 {
		time.AfterFunc(cancelWait, func() {
			if !flow.IsClosed(ended) {
				engine.abandon(t, node, id, tier, shards)
			}
		})
	}
	return ended
}

// close drops the stream, and frees its window. A node that does not acknowledge that becomes a suspect.
func (a *streamAttempt) close() {
	if a == nil {
		return
	}
	a.window.Close()
	health, node, inbound := a.run.health, a.node, a.stream
	seen := inbound.Liveness()
	heard, ended := seen.Heard, a.drop()
	if seen.RoundTrip == 0 && seen.EndedAt.IsZero() {
		afterSilence(health, cancelWait-seen.Unanswered, func() {
			if inbound.Liveness().RoundTrip == 0 { // it cannot even be dialled
				health.Silent(time.Now(), node)
			}
		})
	}
	if flow.IsClosed(ended) {
		return
	}
	afterSilence(health, cancelWait, func() {
		if flow.IsClosed(ended) {
			return
		}
		if inbound.Liveness().Heard == heard {
			health.Silent(time.Now(), node)
		}
		select {
		case <-ended:
		case <-time.After(releaseWait - cancelWait):
			health.Stuck(time.Now(), node) // silence weighs more
			<-ended
		}
		if now := inbound.Liveness(); now.WasUnheard { // it may still be deaf
			health.Silent(time.Now(), node)
		} else if now.Heard != heard {
			health.HeardFrom(node)
		}
	})
}

// afterSilence calls f after a wait, and then the allowance for late answers that the server has learnt by that time.
func afterSilence(health *hedge.Health, wait time.Duration, f func()) {
	time.AfterFunc(wait, func() { time.AfterFunc(health.Allowance(time.Now()), f) })
}
