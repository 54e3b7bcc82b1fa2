package replica

import (
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// Scan reads the written series. It fails with fault.Unavailable unless the
// replica is ready. Of the replicas that are, at most one lacks any saved write.
func (r *Replica) Scan(req stream.Request, filter selector.Filter) (stream.Source, error) {
	s := r.standing.Load()
	if !s.readable() {
		return nil, r.notReady()
	}
	source, err := s.disk.Scan(req, filter)
	if err != nil {
		return nil, s.disk.check(err)
	}
	return scan{source, s.disk}, nil
}

// A scan ends as soon as its disk is found damaged, by it or by anyone.
type scan struct {
	stream.Source
	disk *disk
}

func (s scan) Next() (stream.Record, error) {
	if err := s.disk.damage(); err != nil {
		return nil, err
	}
	record, err := s.Source.Next()
	if err != nil {
		return nil, s.disk.check(err)
	}
	return record, nil
}
