package query

import (
	"errors"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A query numbers its shards as of one count, on every tier and to its end. Each number thus stands for a residue of
// the hashes, and they cover every hash once. Only the leaf knows that a residue may lie on several shards by now.
// A replica refuses a stream unless it holds exactly the residue that the leaf asks for, whenever its scan opens.

// errSplit ends a quorum whose residue no longer lies on one shard.
var errSplit = errors.New("the shard has been split")

// A residueSource reads the series of a residue from its shard, and after a split from the two halves.
type residueSource struct {
	stream.Source
	whole *quorum // the Source, until the split
	// shard is the query's own, of which the residue is a part.
	shard int
}

func (r *streamRun) openResidue(residue series.Residue, req stream.Request) stream.Source {
	s := &residueSource{shard: req.Shards[0]}
	if isSplit(r.cfg.Topology.Snapshot(), residue) {
		s.Source = r.openHalves(residue, req)
		return s
	}
	s.whole = r.openQuorum(residue, req)
	if s.Source = s.whole; req.Tally != nil {
		s.Source = &shardTally{quorum: s.whole}
	}
	return s
}

func isSplit(t *topology.Topology, residue series.Residue) bool {
	return t.Placement().Residue(residue.Remainder) != residue
}

func (r *streamRun) openHalves(residue series.Residue, req stream.Request) stream.Source {
	kept, moved := residue.Halves()
	return merge.New(r.openResidue(kept, req), r.openResidue(moved, req))
}

// Next implements stream.Source.
func (s *residueSource) Next() (stream.Record, error) {
	record, err := s.Source.Next()
	switch {
	case err == nil:
	case errors.Is(err, errSplit):
		s.divide()
		return s.Next()
	case fault.Is(err, fault.ShardUnavailable):
		missing := *fault.From(err)
		missing.Shards = []int{s.shard}
		err = &missing
	}
	return record, err
}

// divide goes on with the halves, from where the quorum has got to.
func (s *residueSource) divide() {
	q := s.whole
	q.Close()
	rest := q.req
	rest.After, rest.Shards, rest.MinEdit = q.cursor, []int{s.shard}, 0
	q.run.req.readAhead = 0 // the run's floor has no room for twice the large windows
	s.Source, s.whole = q.run.openHalves(q.residue, rest), nil
}

// AppendReady implements merge.Burster.
func (s *residueSource) AppendReady(dst []stream.Record) []stream.Record {
	if s.whole == nil {
		return dst
	}
	return s.whole.AppendReady(dst)
}
