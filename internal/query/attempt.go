package query

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// An attempt is an input's stream from one node.
type attempt struct {
	run    *run
	node   *topology.Node
	id     uint64
	tier   int
	shards []int
	stream *transport.Inbound
	window *flow.Window

	delivered bool
	onTrial   bool // it was opened because another node seemed slow
	vigil     vigil
}

// open asks node for the rest of the input.
func (in *input) open(node *topology.Node) (*attempt, error) {
	r := in.run
	limits := flow.WindowLimits{Floor: windowFloor, Max: r.windowLimit(in.rest.Shards), MaxFrame: frameMax, Horizon: windowHorizon, Siblings: r.inputs + 1}
	if in.rest.Content == stream.Digests {
		limits.Floor = digestFloor
	}
	if in.second {
		limits.Max /= secondShare
	}
	window, grant, err := flow.NewWindow(r.account, limits, time.Now())
	if err != nil {
		return nil, err
	}
	a := &attempt{run: r, node: node, id: r.newStreamID(), tier: in.route.tier, shards: in.rest.Shards, window: window}
	order := feed.OpenRequest{Request: in.rest, Tier: a.tier, Lineage: append(slices.Clip(r.order.Lineage), a.id)}
	a.stream = r.cfg.Network.Open(node, order.Encode(), grant)
	a.vigil.heard = a.stream.Pulse().Heard
	r.attempts[a] = struct{}{}
	return a, nil
}

// poll returns the next frame if it has come, and otherwise sees to it that it can.
func (a *attempt) poll() (transport.Frame, error) {
	frame, ok, err := a.stream.Poll()
	if ok || err != nil {
		return frame, err
	}
	if need := a.stream.Need(); need > 0 {
		grant, err := a.window.Fit(need)
		if err != nil {
			return transport.Frame{}, err
		}
		a.stream.Grant(grant)
	}
	return transport.Frame{}, nil
}

// watch counts a tick of waiting for a.
func (a *attempt) watch() transport.Pulse {
	pulse := a.stream.Pulse()
	a.vigil.observe(pulse)
	a.stream.Probe()
	return pulse
}

// probeAll starts the clock on every child. Nodes fail together, by the machine,
// and the run would otherwise wait out each one's silence in turn.
func (r *run) probeAll() {
	for a := range r.attempts {
		a.stream.Probe()
	}
}

func (a *attempt) isOn(node *topology.Node) bool { return a != nil && a.node == node }

// ready is nil for no attempt, so that a select ignores it.
func (a *attempt) ready() <-chan struct{} {
	if a == nil {
		return nil
	}
	return a.stream.Ready()
}

// cancelWait is how long a child may take to acknowledge a cancellation. Two
// frozen tiers must fit into the second within which everything is freed.
const cancelWait = 250 * time.Millisecond

// close cancels the stream. If the node is silent after that, it is remembered,
// and the nodes below it are told directly.
func (a *attempt) close() {
	a.window.Close()
	delete(a.run.attempts, a)
	heard, ended := a.stream.Pulse().Heard, a.stream.Close()
	if isClosed(ended) {
		return
	}
	time.AfterFunc(cancelWait, func() {
		if isClosed(ended) {
			return
		}
		if a.stream.Pulse().Heard == heard {
			a.run.blame(a.node, silent, "it does not answer")
		}
		a.run.abandon(a.id, a.tier, a.shards)
		if <-ended; a.stream.Pulse().Heard != heard {
			a.run.suspects.heardFrom(a.node)
		}
	})
}

// abandon ends the descendants of a stream whose server, of the given tier, does not answer.
func (e *Engine) abandon(id uint64, tier int, shards []int) {
	if tier == 0 {
		return
	}
	for group := range e.groups(tier, shards) {
		nodes := e.replicaRoute(group[0], 0).nodes
		if tier > 1 {
			nodes = e.subtreeRoute(tier-1, group[0]).nodes
		}
		for _, node := range nodes {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), 4*cancelWait)
				defer cancel()
				deeper := time.AfterFunc(cancelWait, func() { e.abandon(id, tier-1, group) })
				if feed.Abandon(ctx, e.cfg.Network, node, id) == nil {
					deeper.Stop()
				}
			}()
		}
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
