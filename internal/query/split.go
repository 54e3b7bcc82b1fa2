package query

import (
	"errors"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query/quorum"
)

// A query numbers its shards as of one count, on every tier and to its end. Each number thus stands for a residue of
// the hashes, and they cover every hash once. Only the leaf knows that a residue may lie on several shards by now.
// A replica refuses a stream unless it holds exactly the residue that the leaf asks for, whenever its scan opens.

// A residueSource reads the series of a residue from its shard, and after a split from the two halves.
type residueSource struct {
	stream.Source
	run     *streamRun
	residue series.Residue
	// shard is the query's own, of which the residue is a part.
	shard int
	// The Source is one of these until the split.
	whole             *quorum.Reader
	relayed           *input
	survivor          *quorum.Survivor
	allowsUnconfirmed bool
	// isDetour says that relayed leads to another site, and not to another root.
	isDetour bool
	// hasTurned says that no data has come since the last turn to a relay. Further turns might then go on for ever.
	hasTurned bool
}

func (r *streamRun) openResidue(residue series.Residue, req stream.Request) stream.Source {
	s := &residueSource{run: r, residue: residue, shard: req.Shards[0], allowsUnconfirmed: req.AllowUnconfirmed && req.Tally == nil}
	if r.relay != nil && s.mayRelay(req) {
		s.openRelay(req)
	} else {
		s.openReplicas(req)
	}
	return s
}

func (s *residueSource) openReplicas(req stream.Request) {
	r, residue := s.run, s.residue
	if quorum.IsSplit(r.cfg.Topology.Snapshot(), residue) {
		s.Source = r.openHalves(residue, req)
		return
	}
	if via := r.detourFor(residue.Remainder); via != "" {
		s.openDetour(via, req)
		return
	}
	if s.allowsUnconfirmed {
		if survivor := r.quorums.OpenKnownSurvivor(residue, req); survivor != nil {
			s.readSurvivor(survivor)
			return
		}
	}
	s.whole = r.quorums.Open(residue, req)
	if s.Source = s.whole; req.Tally != nil {
		s.Source = s.whole.Tally()
	}
}

func (r *streamRun) openHalves(residue series.Residue, req stream.Request) stream.Source {
	kept, moved := residue.Halves()
	return merge.New(r.openResidue(kept, req), r.openResidue(moved, req))
}

// Next implements stream.Source.
func (s *residueSource) Next() (stream.Record, error) {
	record, err := s.Source.Next()
	if s.relayed != nil && (fault.Is(err, fault.Unavailable) || fault.Is(err, fault.ShardUnavailable) || errors.Is(err, quorum.ErrObsolete)) {
		if s.isDetour {
			s.leaveDetour(err)
		} else {
			s.leaveRelay()
		}
		return s.Next()
	}
	switch {
	case err == nil:
		s.hasTurned = s.hasTurned && record.Kind() == stream.Progress
	case errors.Is(err, errCutLink), errors.Is(err, quorum.ErrQuorumIsBack):
		s.openReplicas(s.leaveQuorum())
		return s.Next()
	case errors.Is(err, quorum.ErrSplit):
		s.divide()
		return s.Next()
	case fault.Is(err, fault.ShardUnavailable):
		if elsewhere, ok := errors.AsType[relayError](err); ok && !s.hasTurned && s.whole != nil && s.mayRelay(s.whole.Rest()) {
			s.turnToRelay(elsewhere)
			return s.Next()
		}
		if s.allowsUnconfirmed && s.whole != nil {
			s.readSurvivor(s.run.quorums.OpenSurvivor(s.residue, s.leaveQuorum()))
			return s.Next()
		}
		missing := *fault.From(err)
		missing.Shards = []int{s.shard}
		err = &missing
	}
	return record, err
}

// divide goes on with the halves, from where the quorum has got to.
func (s *residueSource) divide() {
	s.run.req.readAhead = 0 // the run's floor has no room for twice the large windows
	s.Source = s.run.openHalves(s.residue, s.leaveQuorum())
}

// leaveQuorum returns the request for what the shard's replicas have not delivered.
func (s *residueSource) leaveQuorum() stream.Request {
	if s.survivor != nil {
		return s.leaveSurvivor()
	}
	s.whole.Close()
	rest := s.whole.Rest()
	rest.Shards, rest.AllowUnconfirmed, s.whole = []int{s.shard}, s.allowsUnconfirmed, nil
	return rest
}

// AppendReady implements merge.Burster.
func (s *residueSource) AppendReady(dst []stream.Record) []stream.Record {
	if s.whole == nil {
		return dst
	}
	return s.whole.AppendReady(dst)
}
