package query

import (
	"io"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// An optionalShard ends a shard that has lost its quorum with a gap, not an error.
type optionalShard struct {
	stream.Source
	shard  int
	cursor series.Cursor
	missed bool
}

func (s *optionalShard) Next() (stream.Record, error) {
	if s.missed {
		return nil, io.EOF
	}
	record, err := s.Source.Next()
	switch {
	case err == nil && len(record.Key()) > 0 && !s.cursor.Covers(record.Position()):
		s.cursor.Set(record.Position())
	case fault.Is(err, fault.ShardUnavailable):
		s.Source.Close()
		s.missed = true
		return stream.AppendGap(nil, s.shard, s.cursor), nil
	}
	return record, err
}

func (s *optionalShard) Close() {
	if !s.missed {
		s.Source.Close()
	}
}
