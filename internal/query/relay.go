package query

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
	"kestrelgrid.example/sluice/internal/query/quorum"
)

// A plain HTTP client knows only one root. If that is cut off from a shard and from the leaves that reach it,
// but not from another root, it has that one read the shard, as a leaf would.

const (
	// relayMethod is reachMethod for a root that seeks such a stand-in.
	relayMethod = "query.relay"
	// relayFor is how long new runs begin with that stand-in. A run keeps it, or it would wait for each of its shards in turn.
	relayFor = time.Minute
	// relaySilence is how long it may be silent before the replicas are pinged again.
	relaySilence = time.Second
)

// A relay is a root that was found to reach a shard which this one did not.
type relay struct {
	root  *topology.Node
	found time.Time
}

// A relayError is that of a missing shard which another root reaches.
type relayError struct {
	error
	root *topology.Node
}

func (e relayError) Unwrap() error { return e.error }

// relays returns the roots that may read a shard for this run.
func (r *streamRun) relays() []*topology.Node {
	if r.cfg.Self.Role != topology.Root || r.hasOtherParent() {
		return nil
	}
	t := r.req.topology
	return slices.DeleteFunc(slices.Clone(t.Tier(t.Height())), r.cfg.Self.Is)
}

func (e *Engine) answerRelay(ctx context.Context, _ *topology.Node, request []byte) ([]byte, error) {
	return e.answerCount(ctx, request, func(uint64) bool { return true })
}

// recentRelay returns the root through which a new run should read, or nil.
func (r *streamRun) recentRelay() *topology.Node {
	if last := r.lastRelay.Load(); last != nil && time.Since(last.found) < relayFor && slices.ContainsFunc(r.relays(), last.root.Is) {
		return last.root
	}
	return nil
}

// mayRelay reports whether a leaf would give for the query's shard what s is to give.
func (s *residueSource) mayRelay(req stream.Request) bool {
	return req.Tally == nil && s.residue == s.run.req.topology.Placement().Residue(s.shard)
}

// turnToRelay goes on through another root, from where the quorum has got to.
func (s *residueSource) turnToRelay(missing relayError) {
	s.run.relay, s.hasTurned = missing.root, true
	s.run.lastRelay.Store(&relay{missing.root, time.Now()})
	s.openRelay(s.leaveQuorum())
}

func (s *residueSource) openRelay(req stream.Request) {
	s.openSubtree(req, hedge.Route{Tier: 1, Shard: s.shard, Nodes: []*topology.Node{s.run.relay}}, s.shouldLeaveRelay)
}

// openSubtree has another server do a leaf's job for the shard, until that fails or shouldLeave.
func (s *residueSource) openSubtree(req stream.Request, route hedge.Route, shouldLeave func() bool) {
	req.AllowPartial = false // a gap is this server's to make
	req.Modulus, req.KnownEdit, req.ShardWait = 0, 0, s.run.req.ShardWait
	s.relayed = s.run.openInput(quorum.InputSpec{Request: req, Route: route, IsObsolete: shouldLeave})
	s.Source = s.relayed
}

// shouldLeaveRelay reports whether the relay is silent or another shard has left it, and the replicas answer again.
// While they don't, the relay is worth waiting for.
func (s *residueSource) shouldLeaveRelay() bool {
	r, a := s.run, s.relayed.primary
	isSilent := a != nil && a.stream.Liveness().Unanswered >= relaySilence
	return (isSilent || r.relay == nil) && r.countReplicas(r.ctx, r.cfg.Topology.Snapshot(), s.shard) >= quorum.Size
}

// leaveRelay goes back to the replicas after the other root has failed. The cut may have healed since they had their turn.
func (s *residueSource) leaveRelay() {
	s.run.relay = nil
	s.run.lastRelay.Store(nil)
	s.leaveSubtree()
}

func (s *residueSource) leaveSubtree() {
	rest := s.relayed.rest
	s.relayed.Close()
	s.relayed = nil
	s.openReplicas(rest)
}
