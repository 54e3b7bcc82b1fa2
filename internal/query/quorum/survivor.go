package quorum

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

const (
	// survivorWait is how long a replica may take to answer, if another has.
	survivorWait = 2 * time.Second
	// outageMemory is how long a server takes a shard to be without a quorum after it has waited for one in vain.
	outageMemory = time.Minute
)

// ErrQuorumIsBack ends a Survivor before its first record, if two replicas may confirm the read after all.
var ErrQuorumIsBack = errors.New("two replicas are ready")

// A Survivor reads a shard that has no quorum, for a client that has allowed an unconfirmed answer. It is a stream.Source.
//
// It asks every replica for what it knows to be committed, even one that may not answer other reads, as after a
// blackout. All committed logs of a shard are prefixes of one log, so the replica that has applied the most has all that
// the others know. The Survivor reads that one alone. None of the package's invariants holds for its records, but that
// they are in order, and were saved at some time.
type Survivor struct {
	group   *Group
	residue series.Residue
	rest    stream.Request
	// OnUse is called before the first record or the end is returned.
	OnUse func()

	candidates []Input // until one is chosen
	chosen     Input
	// mayYield says that no quorum was waited for in this read, so one may be back.
	mayYield bool
	// failures counts the chosen replicas that have failed since the last record.
	failures int
}

// An outage is a time in which a server has found a shard without a quorum.
type outage struct{ since, last time.Time }

// OpenSurvivor goes on from the Rest of a Reader that has waited for a quorum in vain.
func (g *Group) OpenSurvivor(residue series.Residue, req stream.Request) *Survivor {
	now := time.Now()
	found := outage{now.Add(-g.ShardWait), now}
	if known, ok := g.Server.outageOf(residue); ok && known.since.Before(found.since) {
		found.since = known.since
	}
	g.Server.outages.Store(residue, found)
	return g.newSurvivor(residue, req)
}

// OpenKnownSurvivor returns nil unless the server has lately found the shard without a quorum, for as long as the query
// would wait. Dashboards, and the many reads of one job, then do not each wait again.
func (g *Group) OpenKnownSurvivor(residue series.Residue, req stream.Request) *Survivor {
	if known, ok := g.Server.outageOf(residue); !ok || time.Since(known.since) < g.ShardWait {
		return nil
	}
	s := g.newSurvivor(residue, req)
	s.mayYield = true
	return s
}

func (s *Server) outageOf(residue series.Residue) (_ outage, isRecent bool) {
	value, _ := s.outages.Load(residue)
	known, _ := value.(outage)
	return known, time.Since(known.last) < outageMemory
}

func (g *Group) newSurvivor(residue series.Residue, req stream.Request) *Survivor {
	req = g.ofReplica(residue, req)
	req.After, req.AllowUnconfirmed, req.KnownEdit = req.After.Clone(), true, stream.NoEditKnown
	s := &Survivor{group: g, residue: residue, rest: req}
	s.askAll()
	return s
}

// Rest returns the request for what has not been yielded yet. It names no shards.
func (s *Survivor) Rest() stream.Request { return s.rest }

// askAll opens a stream from each replica, the nearest first. It leaves out those known to be silent, unless all are.
func (s *Survivor) askAll() {
	server, now := s.group.Server, time.Now()
	nodes := s.group.Run.Replicas(server.Topology.Snapshot(), s.residue.Remainder).Nodes
	if heard := slices.DeleteFunc(slices.Clone(nodes), func(n *topology.Node) bool { return server.Health.IsSilent(now, n) }); len(heard) > 0 {
		nodes = heard
	}
	for _, node := range nodes {
		delete(s.group.excluded, node.Name) // the stale one of two may still have applied the most
		route := hedge.Route{Shard: s.residue.Remainder, Nodes: []*topology.Node{node}}
		s.candidates = append(s.candidates, s.group.Run.OpenInput(InputSpec{Request: s.rest, Route: route, Role: Lookup}))
	}
}

// choose keeps the stream of the replica that has applied the most, and closes the others.
func (s *Survivor) choose() error {
	var failure error
	ready := 0
	for _, in := range s.candidates {
		if s.chosen != nil {
			in.SetDeadline(time.Now().Add(survivorWait))
		}
		switch _, err := in.Peek(); {
		case isReplicasFault(err):
			failure = errors.Join(failure, err)
			continue
		case err != nil:
			return err
		case in.Standing() == nil:
			return fault.New(fault.Internal, "%s has not said how far it has come", in.Node().Name)
		case !in.Standing().IsBehind:
			ready++
		}
		if s.chosen == nil || in.Standing().Applied > s.chosen.Standing().Applied {
			s.chosen = in
		}
	}
	closeInputs(slices.DeleteFunc(s.candidates, func(in Input) bool { return in == s.chosen })...)
	switch s.candidates = nil; {
	case s.chosen == nil:
		return s.missing(failure)
	case s.mayYield && ready >= Size:
		s.group.Server.outages.Delete(s.residue)
		return ErrQuorumIsBack
	}
	s.chosen.SetDeadline(time.Time{})
	s.mayYield = false
	s.OnUse()
	return nil
}

// isReplicasFault reports whether another replica might answer where one has failed with err.
func isReplicasFault(err error) bool {
	return errors.Is(err, ErrOverdue) || fault.Is(err, fault.ShardUnavailable)
}

func (s *Survivor) missing(cause error) error {
	shard := s.residue.Remainder
	if IsSplit(s.group.Server.Topology.Snapshot(), s.residue) {
		return ErrSplit
	}
	message := fmt.Sprintf("no replica of shard %d gives even an unconfirmed answer: %v", shard, cause)
	return &fault.Error{Code: fault.ShardUnavailable, Message: message, Shards: []int{shard}}
}

// Next implements stream.Source.
func (s *Survivor) Next() (stream.Record, error) {
	for {
		if s.chosen == nil {
			if err := s.choose(); err != nil {
				return nil, err
			}
		}
		record, err := s.chosen.Peek()
		switch {
		case isReplicasFault(err):
			if s.failures++; s.failures == topology.Replicas {
				return nil, s.missing(err)
			}
			s.Close()
			s.askAll()
			continue
		case err != nil:
			return nil, err
		case record == nil:
			return nil, io.EOF
		case record.Contested():
			return nil, fault.New(fault.Internal, "a value of %s is contested: before the upgrade, a replica lost it and the others "+
				"disagreed; choose one with `sluice import --replace`", record.Key()).Because(fault.Contested)
		}
		if s.chosen.Pop(); !s.rest.After.Covers(record.Position()) {
			s.rest.After.Set(record.Position())
			s.failures = 0
		}
		return record, nil
	}
}

// Close drops the shard's streams.
func (s *Survivor) Close() {
	closeInputs(append(s.candidates, s.chosen)...)
	s.candidates, s.chosen = nil, nil
}
